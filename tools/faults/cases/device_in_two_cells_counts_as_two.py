"""Two cells list one device. A register is set to 5 through the first, and to 9 through the second.

The right result is that `init` refuses the file, or that the first cell's state doesn't give 5 as
certain. In the control the second cell has another device, and both writes go through the first.
"""

import json
import shutil

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 1367, Expect.SOUND


def run(trigger: bool) -> None:
    second = (DEVICE[0], DEVICE[1] + 1)
    device, _second = Device(DEVICE), Device(second)
    other = controller(address=second, port=PORT + 1)
    plant = Plant(cell() + cell("wash", controllers=other))
    # A roster would refuse the second cell by itself.
    shutil.rmtree(plant.folder / "keys")
    if not plant.edit(other, controller(port=PORT + 1) if trigger else other):
        verdict(not trigger, "`init` refuses the file")
    plant.start_all()
    require(plant.takes(write(5, 40)), "no first write")
    require(plant.takes(write(9, 40), port=PORT + trigger), "no second write")
    plant.succeed("export", FILE, "--cell", CELL)  # Waits for the outcomes.
    state = plant.succeed("state", FILE, "--cell", CELL, "--format", "jsonl")
    value = json.loads(state.splitlines()[0])["value"]
    verdict(value == 5, f"the device holds {device.values()[-1]}, and the state gives {value}")
