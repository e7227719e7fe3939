"""One cell's stations. They record what they send and what comes back."""

import heapq
import random
import selectors
import socket
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import TextIO

from . import wire
from .capture import MODBUS_PORT
from .layout import LIMITED, SLOW, UNLISTED, Controller, Fault, Plant

# A station waits this many deadlines for an answer.
PATIENCE = 2.4
RESENDS = 3
# How a station resends: with the same id, with a new id, or with the same id through another node.
RESENDERS = ("same-id", "new-id", "other-node")
# How a station that connects for each command ends its connection.
SCRIPTS = ("closes", "half-closes")
# Stations that never wait for an answer.
PIPELINES = ("pipeline", "floating", "flood")
RULED = {"limited": LIMITED, "unlisted": UNLISTED}
# The flood's stations have numbers from here on, and those that watch share the last as their unit.
FIRST_FLOODER, SHARED_UNIT = 200, 247
# A flood's station sends this many requests at a time, if its socket holds under so many bytes.
FLOOD_BATCH, FLOOD_BACKLOG = 48, 8192

# A station's behaviour is a generator, which yields the seconds until it wants to go on.
Behaviour = Iterator[float]


class Station:
    def __init__(self, floor: "Floor", style: str, node: str, controller: Controller) -> None:
        self.floor, self.style, self.node, self.controller = floor, style, node, controller
        self.number = len(floor.stations) + (FIRST_FLOODER if style == "flood" else 1)
        self.number = RULED.get(style, self.number)
        self.unit = SHARED_UNIT if style == "watch" else self.number
        self.host = floor.host
        self.reader: wire.Reader | None = None
        self.transaction = random.randrange(65536)
        self.answered: int | None = None
        self.retry_at = 0.0
        floor.stations.append(self)
        self.note("station", style, controller.name, self.unit)

    def note(self, *fields: object, when: float | None = None) -> None:
        print(f"{when or time.time():.6f}", self.number, *fields, file=self.floor.record)

    def connect(self) -> None:
        sock = socket.socket()
        self.reader = wire.Reader(sock)
        self.retry_at = time.time() + 0.05
        if self.host:
            sock.bind((self.host, 0))
        if self.style == "floating":
            sock.connect_ex((self.controller.floating, MODBUS_PORT))
        else:
            sock.connect_ex((self.floor.addresses[self.node], self.controller.port))
        self.floor.selector.register(sock, selectors.EVENT_READ, self)
        self.note("connect", self.node, sock.getsockname()[1])

    def close(self) -> None:
        if self.reader:
            self.floor.selector.unregister(self.reader.sock)
            self.reader.sock.close()
            self.reader = None

    def send(self, kind: str, pdu: bytes, same_id: bool = False) -> None:
        self.transaction = (self.transaction + (not same_id)) % 65536
        self.answered = None
        if not self.reader and time.time() >= self.retry_at:
            self.connect()
        data = wire.Frame(self.transaction, self.unit, pdu).encode()
        when, sent, held = time.time(), 0, 0
        if self.reader:
            with suppress(OSError):
                held = self.reader.unacknowledged()
                sent = self.reader.sock.send(data)
        took = f"{time.time() - when:.6f}"
        if 0 < sent < len(data):
            self.close()
        self.note(kind, self.transaction, pdu.hex(), int(sent == len(data)), took, held, when=when)

    def receive(self) -> None:
        assert self.reader
        try:
            when, frames = self.reader.read()
        except OSError:
            self.close()
            return
        for frame in frames:
            self.note("answer", frame.transaction, frame.pdu.hex(), frame.unit, when=when)
            # An earlier poll's answer may follow that of the write which it's waiting for.
            if frame.transaction == self.transaction:
                self.answered = frame.transaction

    def await_answer(self) -> Behaviour:
        give_up = time.time() + PATIENCE * self.floor.deadline
        while self.answered != self.transaction and time.time() < give_up:
            yield 0.005

    def pipeline(self, rate: float) -> Behaviour:
        """Never waits for an answer. Polls come just before and just after writes."""
        serial = 0
        while True:
            burst = random.choice(("w", "wp", "pw", "wpwp", "pwwp", "p"))
            for letter in burst:
                if letter == "w":
                    serial += 1
                    self.send("write", wire.tagged_write(self.number, serial))
                else:
                    # Half of the polls read the registers of the writes around them.
                    self.send("poll", wire.poll(self.number, serial + random.choice((0, 128))))
            yield random.uniform(0, 2) * 7 / 6 / rate

    def flood(self, spans: list[tuple[float, float]], rate: float) -> Behaviour:
        """Pipelines more than a controller can take, and a little before and afterwards."""
        serial = 0
        while True:
            now = time.time()
            is_on = any(begin < now < end for begin, end in spans)
            is_blocked = self.reader and self.reader.unacknowledged() > FLOOD_BACKLOG
            for _ in range(0 if is_blocked else FLOOD_BATCH if is_on else 1):
                serial += 1
                self.send("write", wire.tagged_write(self.number, serial))
                if random.random() < 0.25:
                    self.send("poll", wire.poll(self.number, serial + random.choice((0, 128))))
            yield FLOOD_BATCH / rate if is_on else 0.1

    def watch(self, watched: int) -> Behaviour:
        """Sends the same poll as others do, so the gate may let them share a request."""
        while True:
            self.send("poll", wire.poll(watched, 0))
            yield from self.await_answer()
            yield 0.01

    def resend(self) -> Behaviour:
        """One request at a time: a write, again while it's unanswered, and then a poll."""
        nodes, home = list(self.floor.addresses), self.node
        for serial in range(1, 2**32):
            for attempt in range(1 + RESENDS):
                if attempt and self.style == "other-node":
                    # The answer may have come while this process was stalled.
                    self.floor.listen(0)
                    if self.answered == self.transaction:
                        break
                    self.close()
                    self.node = nodes[(nodes.index(self.node) + 1) % len(nodes)]
                    self.connect()
                    yield random.uniform(0.01, 0.04)
                same_id = attempt > 0 and self.style != "new-id"
                self.send("write", wire.tagged_write(self.number, serial), same_id)
                yield from self.await_answer()
                if self.answered == self.transaction:
                    break
            self.send("poll", wire.poll(self.number, self.transaction))
            yield from self.await_answer()
            # Stations drift home, or they would all end up on the node that fails least.
            if self.node != home and random.random() < 0.05:
                self.close()
                self.node = home
                self.connect()
                yield 0.02
            yield random.uniform(0.005, 0.03)

    def script(self) -> Behaviour:
        """Connects, reads with id 1, writes with id 2 and hangs up. It means each write twice."""
        for value in range(2**32):
            self.connect()
            self.transaction = 0
            yield 0.02
            self.send("poll", wire.poll(self.number, 0))
            yield from self.await_answer()
            # As the first frame of another connection, the write would be a resend by the rules.
            if self.reader:
                self.send("write", wire.plain_write(self.number, value // 2))
            if self.reader and self.style == "half-closes":
                with suppress(OSError):
                    self.reader.sock.shutdown(socket.SHUT_WR)
                yield from self.await_answer()
            self.close()
            yield 0.1

    def repeat(self) -> Behaviour:
        """Means each write three times over, but moves on once one goes unanswered."""
        for value in range(2**32):
            for _ in range(3):
                self.send("write", wire.plain_write(self.number, value), self.style == "repeat-id")
                yield from self.await_answer()
                if self.answered != self.transaction:
                    break
                yield 0.05
            yield 0.1

    def pair(self) -> Behaviour:
        """Sends two writes at once, before the first fault."""
        self.connect()
        yield 0.2
        for serial in (1, 2):
            self.send("write", wire.tagged_write(self.number, serial))
        yield float("inf")

    def babble(self) -> Behaviour:
        """Follows each malformed request with a good one."""
        for serial in range(1, 2**32):
            self.send("malformed", wire.malformed(self.number, serial))
            self.send("write", wire.tagged_write(self.number, serial))
            yield 0.2


class Floor:
    def __init__(self, plant: Plant, record: TextIO, host: str | None = None) -> None:
        self.record, self.deadline, self.host = record, plant.deadline, host
        self.selector = selectors.DefaultSelector()
        self.addresses = {name: socket.gethostbyname(host) for name, host in plant.hosts.items()}
        self.stations: list[Station] = []
        self.behaviours: list[Behaviour] = []

    def add_stations(self, controllers: list[Controller], rate: float) -> None:
        slow = [it for it in controllers if it.name == SLOW]
        controllers = [it for it in controllers if it.name != SLOW]
        each = rate / len(controllers) / len(self.addresses)
        for controller in (it for it in controllers if it.floating):
            self.behaviours.append(Station(self, "floating", "any", controller).pipeline(3 * each))
        for place, node in enumerate(self.addresses):
            for controller in controllers:
                self.behaviours.append(Station(self, "pipeline", node, controller).pipeline(each))
            watched = self.stations[0]
            watcher = Station(self, "watch", node, watched.controller)
            self.behaviours.append(watcher.watch(watched.number))
            for style in RESENDERS:
                self.behaviours.append(Station(self, style, node, controllers[place]).resend())
            for style in SCRIPTS:
                self.behaviours.append(Station(self, style, node, controllers[place]).script())
            for style in ("repeat", "repeat-id"):
                self.behaviours.append(Station(self, style, node, controllers[place]).repeat())
            telling = [each for each in controllers if each.on_drop == "exception"]
            babbled = [controllers[place], *telling][place % (1 + len(telling))]
            self.behaviours.append(Station(self, "babble", node, babbled).babble())
        # That node leads one cell, and follows in the others.
        self.behaviours += [Station(self, "pair", "b", it).pair() for it in slow]

    def add_ruled(self, controller: Controller, hosts: list[str]) -> None:
        """Stations that try what the rules forbid. Only `lab` has hosts for them."""
        for style, node, host in zip(RULED, self.addresses, hosts, strict=False):
            station = Station(self, style, node, controller)
            station.host = host
            self.behaviours.append(station.pipeline(15))

    def add_flood(
        self, controllers: list[Controller], schedule: list[Fault], start: float, rate: float
    ) -> None:
        """One controller of each kind gets `rate` writes a second through each flooded node."""
        floods = [fault for fault in schedule if fault.kind == "flood"]
        for node in self.addresses:
            spans = [(start + f.at, start + f.at + f.seconds) for f in floods if node in f.nodes]
            for controller in (it for it in controllers if it.name in ("dryer", "belt")):
                self.behaviours.append(Station(self, "flood", node, controller).flood(spans, rate))

    def run(self, start: float, until: float) -> None:
        due = [(start + random.random() / 10, n) for n in range(len(self.behaviours))]
        heapq.heapify(due)
        while time.time() < until:
            self.listen(due[0][0] - time.time())
            # However much is due, the answers must be read in between.
            began = time.time()
            while due[0][0] <= (now := time.time()) < began + 0.005:
                when, number = due[0]
                # After a stall of this process, don't make up for more than a moment.
                when = max(when, now - 0.02) + next(self.behaviours[number])
                heapq.heapreplace(due, (when, number))
        while time.time() < until + 0.5 + self.deadline:
            self.listen(0.1)

    def listen(self, seconds: float) -> None:
        for key, _ in self.selector.select(max(seconds, 0)):
            key.data.receive()
