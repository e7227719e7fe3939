"""A controller answers one command after its timeout, and after the gate's probe. (Control: it answers in time.) Later
it ignores the first try of another command, and answers the requests after it. The station resends that after 3 s.

The right result is that the resend runs.
"""

import threading
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, usual_answer, write
from ..plant import DEVICE, Plant

BUG, EXPECT = 4394, Expect.FAULT
SLOW, IGNORED = 77, 88


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    plant = Plant(settings="deadline_ms = 1000\nstation_timeout_ms = 3000").start_all()
    require(plant.takes(write(1)), "no write was taken")

    def answer(request: Frame) -> bytes | None:
        if request.pdu == write(SLOW) and trigger:
            send = device.receipts[-1].connection.sendall
            threading.Timer(1.8, send, [request.encode()]).start()
            return None
        is_ignored = request.pdu == write(IGNORED) and device.values().count(IGNORED) == 1
        return None if is_ignored else usual_answer(request)

    device.answer, station = answer, plant.station()
    require(all(station.ask(read()) for _ in range(5)), "a poll got no answer")
    station.ask(write(SLOW), 3)
    for _ in range(50):
        require(station.ask(read()), "a poll got no answer")
        time.sleep(0.1)
    require(not station.ask(write(IGNORED), 3), "the first try was answered")
    answers = [bool(station.ask(write(IGNORED), 3, station.transaction))]
    verdict(not any(answers), f"the resend was confirmed: {answers}; {device.values()}")
