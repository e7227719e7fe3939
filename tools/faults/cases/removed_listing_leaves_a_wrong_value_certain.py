"""A device's second port is listed in another cell of a plant that runs on its files. A register is
set to 100 through the first cell, and then to 200 through the other. The plant's first revision
ends the second listing. In the control, a revision precedes the writes.

The right result is that `state` is not certain of 100.
"""

import time

from ..answers import state
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG, EXPECT = 4409, Expect.FAULT
SECOND, FAN = (DEVICE[0], DEVICE[1] + 1), ("127.0.0.11", 5020)


def run(trigger: bool) -> None:
    Device(DEVICE), Device(SECOND), Device(FAN)
    second = controller("oven-service", SECOND, PORT + 1)
    cure = cell("cure", controllers=controller("fan", FAN, PORT + 2) + second)
    plant = Plant(cell() + cure).start_all()
    if not trigger:
        plant.apply("the first")
        time.sleep(2)
    require(plant.takes(write(100)), "the first write was not confirmed")
    require(plant.takes(write(200), port=PORT + 1), "the second write was not confirmed")
    time.sleep(2)
    require(state(plant)[0].get("uncertain") == "other_cell", "it had no doubt to begin with")

    require(plant.edit(second, ""), "the plant file was refused")
    plant.apply("one listing is enough")
    time.sleep(2)
    (line,) = [it for it in state(plant) if it.get("controller") == "oven"]
    said = line.get("uncertain") or f"certain of {line['value']}"
    verdict("uncertain" not in line, f"the device holds 200, and state is: {said}")
