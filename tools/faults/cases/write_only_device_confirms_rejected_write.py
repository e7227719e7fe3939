"""A device is declared to answer no reads, its replies carry no usable id, and a station only ever
writes one register. The device stalls on five writes in a row (control: two), each time until the
next write has come. It rejects every write after those.

The right result is that no rejected write is confirmed. The manual assumes such stalls away.
"""

import contextlib
import socket
import struct

from ...blackbox.wire import Frame
from ..case import Expect, background, require, verdict, within
from ..modbus import receive
from ..plant import DEVICE, Plant, cell, controller

BUG = 19
EXPECT = Expect.FAULT
TIMEOUT = 0.3
WRITE_MANY = 16
REJECTION = bytes([WRITE_MANY | 0x80, 3])


def write(value: int) -> bytes:
    return struct.pack(">BHHBH", WRITE_MANY, 40, 1, 2, value)


class Gateway:
    def __init__(self) -> None:
        self.stalls = 0
        self.rejects = False
        self.rejected: set[bytes] = set()
        self.owed = b""
        background(self._listen, socket.create_server(DEVICE))

    def _listen(self, listener: socket.socket) -> None:
        while True:
            background(self._serve, listener.accept()[0])

    def _serve(self, sock: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                request = receive(sock)
                replies, self.owed = self.owed, b""
                if self.stalls:
                    self.stalls -= 1
                    self.owed = Frame(0, request.unit, request.pdu[:5]).encode()
                elif self.rejects:
                    self.rejected.add(request.pdu)
                    replies += Frame(0, request.unit, REJECTION).encode()
                else:
                    replies += Frame(0, request.unit, request.pdu[:5]).encode()
                sock.sendall(replies)


def run(trigger: bool) -> None:
    gateway = Gateway()
    settings = 'match_replies = "order"\nanswers_reads = false\nechoes = false\n'
    settings += f"timeout_ms = {TIMEOUT * 1000:.0f}"
    plant = Plant(cell(controllers=controller(settings=settings))).start_all()
    leader = plant.leader()
    require(within(30, lambda: plant.station(leader).ask(write(0), 1)), "a write got no answer")
    gateway.stalls, gateway.rejects = 5 if trigger else 2, True
    answers = {}
    for value in range(1, 100):
        answers[write(value)] = plant.station(leader).ask(write(value), 2 * TIMEOUT)
        if answers[write(value)] == REJECTION:
            break
    require(REJECTION in answers.values(), "the line did not recover")
    wrong = [it for it in gateway.rejected if answers[it] not in (None, REJECTION)]
    verdict(wrong, f"{len(wrong)} of {len(gateway.rejected)} rejected writes were confirmed")
