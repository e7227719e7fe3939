"""A cell is added while `qgate log --plant --follow` runs.

The right result is that the search says that it doesn't cover that cell.
"""

import os
import subprocess

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, PATIENCE, PORT, Plant, cell, controller

BUG = 244
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    output = plant.folder / "output"
    with open(output, "w") as both:
        follow = [os.environ["QGATE"], "log", "--plant", FILE, "--follow"]
        subprocess.Popen(follow, cwd=plant.folder, stdout=both, stderr=both)
    require(plant.takes(write(1)), "a healthy cell took no write")
    require(within(PATIENCE, lambda: CELL in output.read_text()), "the search showed nothing")
    if trigger:
        added = cell("weld", controllers=controller("arm", ("127.0.0.11", 5020), PORT + 1))
        require(plant.edit("[[cell]]", f"{added}[[cell]]"), "the new cell was refused")
    is_named = within(20 if trigger else 2, lambda: "weld" in output.read_text())
    verdict(is_named != trigger, f"the search {'names' if is_named else 'omits'} the new cell")
