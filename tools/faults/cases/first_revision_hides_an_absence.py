"""A plant that has run on its files alone gets its first revision, which takes the mixer out. The
second puts it back, and a lot is made in between. In the control, a revision precedes those two.

The right result is that a report on that lot's time doesn't say that the gate ran throughout.
"""

import time

from ..answers import GUARDED, findings, now, report
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 4408, Expect.SOUND
MIXER = ("127.0.0.11", 5020)


def run(trigger: bool) -> None:
    Device(DEVICE), Device(MIXER)
    mixer = controller("mixer", MIXER, PORT + 1)
    plant = Plant(cell(controllers=controller() + mixer)).start_all()

    def apply(old: str, new: str) -> None:
        require(plant.edit(old, new), "the plant file was refused")
        plant.apply("a change")
        time.sleep(2)

    if not trigger:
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

    has_note = "not guarded" in plant.qgate("log", "--plant", FILE, *times).stderr
    page = report(plant, *times)
    verdict(GUARDED in page, f"a search has a note: {has_note}. The report: {findings(page)}")
