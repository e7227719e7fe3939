"""One cell's stations. They record what they send, what comes back, and who hangs up."""

import heapq
import random
import selectors
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import TextIO

from . import wire
from .layout import HELD_BACK_EVERY, SLUGGISH, Controller, Plant

RESEND_AFTER = 0.12
RESENDS = 3
# How a station resends: with the same id, with a new id, or with the same id through another node.
RESENDERS = ("same-id", "new-id", "other-node")

# A station's behaviour is a generator, which yields the seconds until it wants to go on.
Behaviour = Iterator[float]


class Station:
    def __init__(self, floor: "Floor", style: str, node: str, controller: Controller) -> None:
        self.floor, self.style, self.node, self.controller = floor, style, node, controller
        self.number = len(floor.stations) + 1
        self.reader: wire.Reader | None = None
        self.transaction = random.randrange(65536)
        self.answered: int | None = None
        self.retry_at = 0.0
        floor.stations.append(self)
        self.note("station", style, controller.name)

    def note(self, *fields: object, when: float | None = None) -> None:
        print(f"{when or time.time():.6f}", self.number, *fields, file=self.floor.record)

    def connect(self) -> None:
        sock = socket.socket()
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.reader = wire.Reader(sock)
        self.retry_at = time.time() + 0.05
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
        data = wire.Frame(self.transaction, self.number, pdu).encode()
        when, sent = time.time(), 0
        if self.reader:
            with suppress(OSError):
                sent = self.reader.sock.send(data)
        if 0 < sent < len(data):
            self.close()
        self.note(kind, self.transaction, pdu.hex(), int(sent == len(data)), when=when)

    def receive(self) -> None:
        assert self.reader
        try:
            when, frames = self.reader.read()
        except OSError:
            self.note("hangup")
            self.close()
            return
        for frame in frames:
            self.note("answer", frame.transaction, frame.pdu.hex(), frame.unit, when=when)
            self.answered = frame.transaction

    def await_answer(self, seconds: float = RESEND_AFTER) -> Behaviour:
        give_up = time.time() + seconds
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
                    self.send("poll", wire.poll(self.number, self.transaction))
            yield random.uniform(0, 2) * 7 / 6 / rate

    def resend(self, busy: bool = False) -> Behaviour:
        """One request at a time: a write, again while it's unanswered, and then a poll."""
        nodes, home = list(self.floor.addresses), self.node
        for serial in range(1, 2**32):
            for attempt in range(1 + RESENDS):
                if attempt and self.style == "other-node":
                    self.close()
                    self.node = nodes[(nodes.index(self.node) + 1) % len(nodes)]
                    self.connect()
                    yield random.uniform(0.01, 0.12)
                same_id = attempt > 0 and self.style != "new-id"
                self.send("write", wire.tagged_write(self.number, serial), same_id)
                yield from self.await_answer()
                if self.answered == self.transaction:
                    break
            self.send("poll", wire.poll(self.number, self.transaction))
            yield from self.await_answer()
            # Busy stations drift home, or they would all end up on the node that fails least.
            if busy and self.node != home and random.random() < 0.05:
                self.close()
                self.node = home
                self.connect()
                yield 0.02
            yield random.uniform(0.005, 0.03) if busy else random.uniform(0.05, 0.3)

    def return_later(self) -> Behaviour:
        """Hangs up while its answer is held back, and resends late enough to span a restart."""
        for serial in range(HELD_BACK_EVERY, 2**32, HELD_BACK_EVERY):
            pdu = wire.tagged_write(self.number, serial)
            # The polls show the gate that this connection's ids advance.
            for _ in range(2):
                self.send("poll", wire.poll(self.number, self.transaction))
                yield from self.await_answer(0.3)
            self.send("write", pdu)
            yield 0.07
            give_up = time.time() + 8
            while self.answered != self.transaction and time.time() < give_up:
                self.close()
                yield random.uniform(0.4, 1.2)
                self.connect()
                yield 0.05
                self.send("write", pdu, same_id=True)
                yield from self.await_answer(0.5)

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

    def babble(self) -> Behaviour:
        """Follows each malformed request with a good one."""
        for serial in range(1, 2**32):
            self.send("malformed", wire.malformed(self.number, serial))
            self.send("write", wire.tagged_write(self.number, serial))
            yield 0.2


class Floor:
    def __init__(self, plant: Plant, cell: str, rate: float, busy: int, record: TextIO) -> None:
        self.record = record
        self.selector = selectors.DefaultSelector()
        self.addresses = {name: socket.gethostbyname(host) for name, host in plant.hosts.items()}
        self.stations: list[Station] = []
        self.behaviours: list[Behaviour] = []
        prompt = [c for c in plant.cells[cell] if c.name != SLUGGISH]
        for place, node in enumerate(plant.hosts):
            for controller in prompt:
                each = rate / len(prompt) / len(plant.hosts)
                self.behaviours.append(Station(self, "pipeline", node, controller).pipeline(each))
            for style in RESENDERS:
                self.behaviours.append(Station(self, style, node, prompt[place]).resend())
            for number in range(busy):
                station = Station(self, "other-node", node, prompt[number % len(prompt)])
                self.behaviours.append(station.resend(busy=True))
            for style in ("repeat", "repeat-id"):
                self.behaviours.append(Station(self, style, node, prompt[place]).repeat())
            self.behaviours.append(Station(self, "babble", node, prompt[place]).babble())
            sluggish = Station(self, RESENDERS[place], node, plant.cells[cell][-1])
            self.behaviours.append(sluggish.resend())
            patient = Station(self, "patient", node, plant.cells[cell][-1])
            self.behaviours.append(patient.return_later())

    def run(self, start: float, until: float) -> None:
        due = [(start + random.random() / 10, n) for n in range(len(self.behaviours))]
        heapq.heapify(due)
        while time.time() < until:
            self.listen(due[0][0] - time.time())
            while due[0][0] <= (now := time.time()):
                when, number = due[0]
                # After a stall of this process, don't make up for more than a moment.
                when = max(when, now - 0.02) + next(self.behaviours[number])
                heapq.heapreplace(due, (when, number))
        while time.time() < until + 0.5:
            self.listen(0.1)

    def listen(self, seconds: float) -> None:
        for key, _ in self.selector.select(max(seconds, 0)):
            key.data.receive()
