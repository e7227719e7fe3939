"""A healthy controller needs half a second after each connection, and a station with one
transaction id and a long timeout polls it now and then.

The right result is that each poll is answered.
"""

import time

from ..case import Expect, verdict
from ..modbus import Device, read
from ..plant import DEVICE, Plant, cell, controller

BUG = 304
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    oven = controller(settings="timeout_ms = 2000\nsettle_ms = 500\nidle_close_ms = 200")
    plant = Plant(cell(controllers=oven)).start_all()
    # By then the first leader's takeover is over.
    time.sleep(9)
    station, answers = plant.station(), 0
    for _ in range(4):
        answers += bool(station.ask(read(), 5, transaction=0 if trigger else None))
        time.sleep(0.5)
    verdict(answers < 4, f"{answers} of 4 polls are answered")
