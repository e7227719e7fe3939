"""Two programs on one host send the same dose under a fixed id while the device is at work on it.
The second gets silence, and its next request closes its connection. `status` must say what to do
about both."""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, FILE, Plant, cell, controller

BUG = 2241
EXPECT = Expect.SOUND
CURES = ("must take turns", "connect again after each timeout")


def run(trigger: bool) -> None:
    device = Device(DEVICE)

    def answer(request: Frame) -> bytes | None:
        time.sleep(0.7 if request.pdu[0] == 6 else 0)
        return usual_answer(request)

    device.answer = answer
    settings = 'run_once = ["holding 0-200"]\ndeadline_ms = 300\n'
    plant = Plant(cell(controllers=controller() + settings)).start_all()
    first, second = plant.station("a"), plant.station("a")
    first.send(write(1), 0)
    if trigger:
        time.sleep(0.4)
        require(second.ask(write(1), 1, 0) is None, "the second dose was answered")
        require(second.ask(write(1), 1, 0) is None, "its next request was answered")
    time.sleep(3)
    require(device.values() == [1], f"the device got {device.values()}")
    status = " ".join(plant.qgate("status", FILE).stdout.split())
    lacking = [it for it in CURES if trigger and it not in status]
    verdict(bool(lacking), f"status lacks {lacking}")
