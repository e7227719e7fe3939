"""A command takes its controller 1.3 s, which is longer than `timeout_ms`, and it answers reads meanwhile. Its
station resends it after 3 s. In the control the controller never answers the first try.

The right result is that it runs once, since the answer has come before the resend. In the control the resend runs.
"""

import threading
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, usual_answer, write
from ..plant import DEVICE, Plant

BUG, EXPECT = 4031, Expect.SOUND
COMMAND = 77


def run(trigger: bool) -> None:
    device, has_answered = Device(DEVICE), threading.Event()
    plant = Plant(settings="deadline_ms = 1000\nstation_timeout_ms = 3000").start_all()
    require(plant.takes(write(1)), "no write was taken")

    def finish(request: Frame, count: int) -> None:
        # The gate's probe follows the timeout.
        within(30, lambda: len(device.receipts) > count, 0.01)
        time.sleep(0.3)
        if trigger:
            device.receipts[count - 1].connection.sendall(request.encode())
        has_answered.set()

    def answer(request: Frame) -> bytes | None:
        if request.pdu != write(COMMAND):
            return usual_answer(request)
        device.answer = usual_answer
        threading.Thread(target=finish, args=(request, len(device.receipts))).start()
        return None

    station = plant.station()
    require(all(station.ask(read()) for _ in range(5)), "a poll got no answer")
    device.answer = answer
    require(not station.ask(write(COMMAND), 3), "the command was answered in time")
    require(has_answered.wait(30), "the command never ran")
    time.sleep(0.5)
    station.ask(write(COMMAND), 3, station.transaction)
    runs = device.values().count(COMMAND)
    verdict(runs != (1 if trigger else 2), f"the command ran {runs} times")
