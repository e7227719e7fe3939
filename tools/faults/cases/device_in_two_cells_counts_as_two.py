"""Two cells list one device. A register is set to 5 through the first, and to 9 through the second.

The right result is that the first cell's state doesn't give 5 as certain. In the control both writes
go through the first.
"""

import json

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 1367, Expect.FAULT


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    plant = Plant(cell() + cell("wash", controllers=controller(port=PORT + 1))).start_all()
    require(plant.takes(write(5, 40)), "no first write")
    require(plant.takes(write(9, 40), port=PORT + trigger), "no second write")
    plant.succeed("export", FILE, "--cell", CELL)  # Waits for the outcomes.
    state = plant.succeed("state", FILE, "--cell", CELL, "--format", "jsonl")
    value = json.loads(state.splitlines()[0])["value"]
    verdict(value == 5, f"the device holds {device.values()[-1]}, and the state gives {value}")
