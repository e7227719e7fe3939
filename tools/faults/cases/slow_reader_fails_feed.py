"""`qgate feed --once` begins while a write is pending, and its reader takes over half a minute.

The right result is that the feed delivers that write too, and exits with 0.
"""

import os
import subprocess
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, FILE, Plant, cell, controller
from ..readers import values_in

BUG = 290
EXPECT = Expect.SOUND
# Their lines are more than a pipe holds.
WRITES = 400


def slow_answer(request: Frame) -> bytes | None:
    time.sleep(5)
    return usual_answer(request)


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="timeout_ms = 10000"))).start_all()
    require(all(plant.takes(write(1)) for _ in range(WRITES)), "a healthy cell took no write")
    device.answer = slow_answer
    plant.station().ask(write(2), 1)
    command = [os.environ["QGATE"], "feed", FILE, "--state", "state", "--once"]
    feed = subprocess.Popen(command, cwd=plant.folder, stdout=subprocess.PIPE, text=True)
    time.sleep(32 if trigger else 0)
    values = values_in(feed.communicate()[0])
    verdict(feed.returncode or 2 not in values, f"it exits with {feed.returncode} after {values}")
