"""A node has 42 cells, so each may log a count of denied writes only every 22 s. A host that may not
write sends 400 to one cell, and the node is killed 3 s later.

The right result is that the chain has a record or a count for each, as after a planned stop.
"""

from ..case import Expect
from ..denials import DENIED, RULES, deny_and_end, judge_count
from ..modbus import Device
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG = 1221
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    cells = ""
    for number in range(42):
        address = (DEVICE[0], DEVICE[1] + number)
        Device(address)
        cells += cell(f"line{number}", controllers=controller("oven", address, PORT + number))
    plant = Plant(cells + RULES).start_all()
    deny_and_end(plant, is_killed=trigger)
    judge_count(plant, len(DENIED))
