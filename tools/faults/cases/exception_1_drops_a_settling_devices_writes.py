"""A controller has `settle_ms = 2000`. A screen checks it every 2 s with the loop-back test 8/0, which it
reads whole and refuses with exception 1 (control: it answers). Another station writes for 20 s.

The right result is that those writes run, as under 0.5.0.
"""

import collections
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1349
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    def answer(it: Frame) -> bytes | None:
        return bytes([0x88, 1]) if it.pdu[0] == 8 and trigger else usual_answer(it)

    def check() -> None:
        while True:
            screen.ask(bytes([8, 0, 0, 1, 2]), 1)
            time.sleep(2.2)

    device = Device(DEVICE)
    device.answer = answer
    oven = controller(settings="settle_ms = 2000")
    plant = Plant(cell(controllers=oven), "deadline_ms = 200").start_all()
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    station, screen = plant.station(), plant.station()
    require(within(30, lambda: station.ask(write(1), 2)), "no write passed")
    background(check)
    for value in range(100, 200):
        station.send(write(value))
        time.sleep(0.2)
    time.sleep(1)
    ran = sum(it >= 100 for it in device.values())
    reasons = collections.Counter(it.get("reason") for it in plant.log())
    status = plant.qgate("status", "plant.toml").returncode
    verdict(ran < 70, f"{ran} of 100 writes ran; reasons: {dict(reasons)}; status gave {status}")
