"""One device takes Modbus on two ports, and the plant file lists each port in a cell of its own. A
register is set to 100 through the first, and then to 200 through the second. In the control one
cell lists both.

The right result is that the plant file is refused, or that `state` is not certain of 100.
"""

import time

from ..answers import state
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 4054, Expect.SOUND
SECOND = (DEVICE[0], DEVICE[1] + 1)


def run(trigger: bool) -> None:
    Device(DEVICE), Device(SECOND)
    plant, second = Plant(), controller("oven-service", SECOND, PORT + 1)
    if not plant.edit(
        controller(), controller() + (cell("cure", controllers=second) if trigger else second)
    ):
        verdict(False, "the plant file was refused")
    plant.start_all().succeed("apply", FILE, "--reason", "the first")
    require(plant.takes(write(100)), "the first write was not confirmed")
    time.sleep(2)
    require(plant.takes(write(200), port=PORT + 1), "the second write was not confirmed")
    time.sleep(2)

    (line,) = [it for it in state(plant) if it.get("controller") == "oven"]
    said = line.get("uncertain") or f"certain of {line['value']}"
    verdict("uncertain" not in line, f"the device holds 200, and state is: {said}")
