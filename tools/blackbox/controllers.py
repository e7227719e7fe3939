"""One cell's controllers. They record every request but a well-formed poll."""

import selectors
import socket
import time
from contextlib import suppress
from typing import TextIO

from . import wire
from .layout import HELD_BACK_EVERY, SLUGGISH, Controller

HELD_BACK_SECONDS = 0.15


class Controllers:
    def __init__(self, controllers: list[Controller], record: TextIO) -> None:
        self.record = record
        self.selector = selectors.DefaultSelector()
        self.newest: dict[tuple[str, bytes], int] = {}
        self.answers: list[tuple[float, socket.socket, bytes]] = []
        for controller in controllers:
            listener = socket.create_server(controller.address)
            listener.setsockopt(socket.SOL_SOCKET, wire.SO_TIMESTAMPNS, 1)
            self.selector.register(listener, selectors.EVENT_READ, (controller, listener))

    def run(self, until: float) -> None:
        while time.time() < until:
            for when, controller, sock, frame in sorted(self.receive(), key=lambda r: r[0]):
                self.execute(when, controller, sock, frame)
            now = time.time()
            for due, sock, answer in self.answers:
                if due <= now:
                    with suppress(OSError):
                        sock.send(answer)
            self.answers = [answer for answer in self.answers if answer[0] > now]

    def receive(self) -> list[tuple[float, Controller, socket.socket, wire.Frame]]:
        requests = []
        for key, _ in self.selector.select(0.005):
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
                requests += [(when, controller, source.sock, frame) for frame in frames]
        return requests

    def execute(self, when: float, to: Controller, sock: socket.socket, frame: wire.Frame) -> None:
        pdu, due = frame.pdu, 0.0
        station = (to.name, pdu[1:2])
        if pdu[0] == wire.READ and len(pdu) == 5 and pdu[4] > 0:
            answer = wire.poll_answer(pdu, to.port, self.newest.get(station, 0))
        else:
            self.record.write(f"{when:.6f} {to.name} {frame.unit} {pdu.hex()}\n")
            answer = wire.write_answer(pdu)
            if serial := wire.serial_of(pdu):
                self.newest[station] = serial
                if to.name == SLUGGISH and serial % HELD_BACK_EVERY == 0:
                    due = time.time() + HELD_BACK_SECONDS
        self.answers.append((due, sock, wire.Frame(frame.transaction, frame.unit, answer).encode()))
