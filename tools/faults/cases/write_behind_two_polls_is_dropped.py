"""A station has an id for each of its messages, and the deadline is a second. It sends two polls, of
which the controller takes 0.65 s for the first, and then writes a register that they read.

The right result is that the write runs, as it does behind the slow poll alone.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, receive, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 469
EXPECT = Expect.FAULT
SLOW, QUICK, COMMAND = read(40), read(40, 2), write(777, 40)


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="timeout_ms = 3000"))).start_all()
    station = plant.station()
    for transaction, pdu in 2 * [(1, SLOW), (2, QUICK), (3, write(1, 40))]:
        require(station.ask(pdu, transaction=transaction), "a healthy cell gave no answer")

    def answer(request: Frame) -> bytes | None:
        if request.pdu == SLOW:
            time.sleep(0.65)
        return usual_answer(request)

    device.answer = answer
    station.send(SLOW, 1)
    if trigger:
        station.send(QUICK, 2)
    time.sleep(0.01)
    station.send(COMMAND, 3)
    station.sock.settimeout(2)
    answered = []
    with contextlib.suppress(OSError):
        while True:
            answered.append(receive(station.sock).transaction)
    fate = plant.log()[-1].get("reason", "forwarded")
    verdict(777 not in device.values(), f"the write is {fate}, and ids {answered} got answers")
