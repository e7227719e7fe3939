"""A mixer is taken out of the plant file and later put back, and a lot is made in between. A report
on that lot's time says "Not guarded throughout". The mixer then gets a new name, and the same
report is made again. In the control that last revision changes only a timeout.

The right result is that the second report doesn't say that the gate ran throughout.
"""

import time

from ..answers import GUARDED, findings, now, report
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 4055, Expect.SOUND
MIXER = ("127.0.0.11", 5020)


def run(trigger: bool) -> None:
    Device(DEVICE), Device(MIXER)
    mixer = controller("mixer", MIXER, PORT + 1)
    plant = Plant(cell(controllers=controller() + mixer)).start_all()

    def apply(old: str, new: str) -> None:
        require(plant.edit(old, new), "the plant file was refused")
        plant.succeed("apply", FILE, "--reason", "a change")
        time.sleep(2)

    apply(mixer, mixer)
    require(plant.takes(write(1), port=PORT + 1), "the mixer took no write")
    apply(mixer, "# away\n")
    start = now()
    require(plant.takes(write(2)), "the oven took no write")
    time.sleep(2)
    times = "--from", start, "--to", now()
    time.sleep(2)
    apply("# away\n", mixer)
    require(plant.takes(write(3), port=PORT + 1), "the mixer did not come back")
    require("Not guarded throughout" in report(plant, *times), "the first report has no lapse")

    apply('"mixer"', '"mixer-1"' if trigger else '"mixer"\ntimeout_ms = 2000')
    page = report(plant, *times)
    verdict(GUARDED in page, f"the second report says: {findings(page)}")
