"""A cell is released while one node is down. That node returns, and another gets a new disk.

The right result is that the node with the new disk forwards no write.
"""

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG = 40
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    if trigger:
        plant.stop("c")
    status = plant.qgate("release", FILE, "--cell", CELL).returncode
    require(status == (1 if trigger else 0), f"`release` exited with {status}")
    if trigger:
        plant.start("c")
    plant.stop("b")
    plant.start("b", "new-disk")
    serves = plant.takes(write(2), "b", 30 if trigger else 8)
    verdict(serves, f"the node with the new disk {'forwards' if serves else 'takes no'} writes")
