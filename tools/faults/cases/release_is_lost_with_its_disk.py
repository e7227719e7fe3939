"""Nodes b and c stop, and the cell is released on a alone. A station writes straight to the device.
Node a then loses its disk, and all three start (control: the release is ended, and a keeps its disk).

The right result is that `state` isn't certain of the value from before the release.
"""

import shutil
import time

from ..answers import now
from ..case import Expect, require, verdict, within
from ..clocks import hold, value_at
from ..modbus import Device, Station, write
from ..plant import CELL, DEVICE, FILE, NODES, Plant

BUG, EXPECT = 329, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    hold(plant, 1, "a")
    for node in "bc":
        plant.stop(node)
    release = ("release", FILE, "--cell", CELL, "--reason", "test")
    plant.qgate(*release)
    require((plant.folder / "a" / "released").read_text(), "a did not release the cell")
    Station(DEVICE).ask(write(260))
    time.sleep(2)
    during = now()
    plant.kill("a")
    if trigger:
        shutil.rmtree(plant.folder / "a")
    for node in NODES:
        plant.start(node)
    if not trigger:
        require(within(20, lambda: plant.qgate(*release, "--undo").returncode == 0), "no end")
    require(plant.takes(write(3, 7)), "the cell did not go on")
    value = value_at(plant, during)
    verdict(value is not None, f"the device held 260, and state gave {value}")
