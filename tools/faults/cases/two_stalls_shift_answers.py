"""A gateway's replies carry no usable id, and its device stalls past `timeout_ms` on two polls in
a row. Each of its registers holds its own address.

The right result is that no poll gets another register's value.
"""

import contextlib
import queue
import socket
import time

from ...blackbox.wire import READ, Frame
from ..case import Expect, background, require, verdict, within
from ..modbus import read, receive, usual_answer
from ..plant import DEVICE, Plant, cell, controller

BUG = 19
EXPECT = Expect.SOUND
TIMEOUT = 0.5
REGISTERS = range(100, 160)


class Gateway:
    """It serves one request at a time, and replies on whichever connection is the newest."""

    def __init__(self, stalls: list[float]) -> None:
        self.requests: queue.Queue[Frame] = queue.Queue()
        background(self._listen, socket.create_server(DEVICE))
        background(self._reply, stalls)

    def _listen(self, listener: socket.socket) -> None:
        while True:
            self.newest = listener.accept()[0]
            background(self._gather, self.newest)

    def _gather(self, sock: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                self.requests.put(receive(sock))

    def _reply(self, stalls: list[float]) -> None:
        while True:
            request = self.requests.get()
            pdu = usual_answer(request) or b""
            if int.from_bytes(request.pdu[1:3], "big") in REGISTERS:
                time.sleep(stalls.pop(0) if stalls else 0)
                pdu = bytes([READ, 2]) + request.pdu[1:3]
            with contextlib.suppress(OSError):
                self.newest.sendall(Frame(0, request.unit, pdu).encode())


def run(trigger: bool) -> None:
    Gateway([2.5 * TIMEOUT, 1.5 * TIMEOUT] if trigger else [2.5 * TIMEOUT])
    settings = f'match_replies = "order"\ntimeout_ms = {TIMEOUT * 1000:.0f}'
    plant = Plant(cell(controllers=controller(settings=settings))).start_all()
    leader = plant.leader()
    require(within(20, lambda: plant.station(leader).ask(read(), 2)), "a poll got no answer")
    answers: dict[int, int] = {}

    def poll(register: int) -> None:
        if (pdu := plant.station(leader).ask(read(register))) and pdu[0] == READ:
            answers[register] = int.from_bytes(pdu[2:], "big")

    for register in REGISTERS:
        background(poll, register)
        time.sleep(0.1)
    require(within(10, lambda: answers), "the line did not recover")
    wrong = [asked for asked, got in answers.copy().items() if asked != got]
    verdict(wrong, f"{len(wrong)} of {len(answers)} answers were another register's")
