"""The leader is killed under a slow controller's write, starts again, and gets the lead back.

The right result is that the cell's other controller carries on.
"""

import time

from ..case import Expect, verdict
from ..neighbours import Neighbours

BUG = 72
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    cell = Neighbours(has_source_address=trigger)
    cell.start_recipe(1)
    cell.plant.kill(cell.leader)
    time.sleep(0.5)
    cell.plant.start(cell.leader)
    gap = cell.longest_gap(7)
    verdict(gap > 2, f"the oven waited {gap:.1f} s")
