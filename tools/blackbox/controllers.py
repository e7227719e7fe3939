"""One cell's controllers. They record every request but a well-formed poll."""

import selectors
import socket
import time
from contextlib import suppress
from typing import TextIO

from . import wire
from .layout import Controller


class Controllers:
    def __init__(self, controllers: list[Controller], record: TextIO) -> None:
        self.record = record
        self.selector = selectors.DefaultSelector()
        self.newest: dict[tuple[str, bytes], int] = {}
        for controller in controllers:
            listener = socket.create_server(controller.address)
            listener.setsockopt(socket.SOL_SOCKET, wire.SO_TIMESTAMPNS, 1)
            self.selector.register(listener, selectors.EVENT_READ, (controller, listener))

    def run(self, until: float) -> None:
        while time.time() < until:
            for when, controller, sock, frame in sorted(self.receive(), key=lambda r: r[0]):
                self.execute(when, controller, sock, frame)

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
        pdu = frame.pdu
        station = (to.name, pdu[1:2])
        if pdu[0] == wire.READ and len(pdu) == 5 and pdu[4] > 0:
            answer = wire.poll_answer(pdu, to.port, self.newest.get(station, 0))
        else:
            self.record.write(f"{when:.6f} {to.name} {frame.unit} {pdu.hex()}\n")
            answer = wire.write_answer(pdu)
            if serial := wire.serial_of(pdu):
                self.newest[station] = serial
        with suppress(OSError):
            sock.send(wire.Frame(frame.transaction, frame.unit, answer).encode())
