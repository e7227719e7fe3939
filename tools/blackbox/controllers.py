"""One cell's controllers. They record every request but a well-formed poll."""

import selectors
import socket
import threading
import time
from collections import deque
from contextlib import suppress
from typing import NamedTuple, TextIO

from . import wire
from .layout import SLOW, Controller


class Arrival(NamedTuple):
    earliest: float
    latest: float
    to: Controller
    sock: socket.socket
    frame: wire.Frame


class Controllers:
    def __init__(self, controllers: list[Controller], record: TextIO, deadline: float) -> None:
        self.record, self.deadline = record, deadline
        self.selector = selectors.DefaultSelector()
        self.newest: dict[tuple[str, bytes], int] = {}
        # When the latest rounds of reading began. What came before the oldest has been read, even
        # on a connection that then had yet to be accepted.
        self.rounds = deque([time.time()] * 3, maxlen=3)
        for controller in controllers:
            listener = socket.create_server(controller.address)
            listener.setsockopt(socket.SOL_SOCKET, wire.SO_TIMESTAMPNS, 1)
            self.selector.register(listener, selectors.EVENT_READ, (controller, listener))

    def run(self, until: float) -> None:
        while time.time() < until:
            for arrival in sorted(self.receive(), key=lambda arrival: arrival.latest):
                self.execute(arrival)

    def receive(self) -> list[Arrival]:
        arrivals = []
        self.rounds.append(time.time())
        # Short rounds keep a merged frame's earliest time close to the truth.
        for key, _ in self.selector.select(0.001):
            controller, source = key.data
            if isinstance(source, socket.socket):
                reader = wire.Reader(source.accept()[0])
                self.selector.register(reader.sock, selectors.EVENT_READ, (controller, reader))
                continue
            try:
                when, frames = source.read()
            except OSError:
                self.selector.unregister(source.sock)
                source.sock.close()
            else:
                for frame in frames:
                    # TCP merges segments that wait to be read, and keeps only the last one's time.
                    earliest = when if frame is frames[-1] else min(when, self.rounds[0])
                    arrivals.append(Arrival(earliest, when, controller, source.sock, frame))
        return arrivals

    def execute(self, arrival: Arrival) -> None:
        earliest, latest, to, sock, frame = arrival
        pdu = frame.pdu
        station = (to.name, pdu[1:2])
        if pdu[0] == wire.READ and len(pdu) == 5 and pdu[4] > 0:
            answer = wire.poll_answer(pdu, to.port, self.newest.get(station, 0))
        else:
            self.record.write(f"{latest:.6f} {to.name} {frame.unit} {pdu.hex()} {earliest:.6f}\n")
            answer = wire.write_answer(pdu)
            if serial := wire.serial_of(pdu):
                self.newest[station] = serial
        reply = wire.Frame(frame.transaction, frame.unit, answer).encode()
        if to.name == SLOW and pdu[0] != wire.READ:
            threading.Timer(1.5 * self.deadline, send, (sock, reply)).start()
        else:
            send(sock, reply)


def send(sock: socket.socket, reply: bytes) -> None:
    with suppress(OSError):
        sock.send(reply)
