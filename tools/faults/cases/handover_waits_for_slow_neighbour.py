"""A slow controller has a recipe of eight writes queued, and the leader is stopped by plan.

The right result is that the cell's other controller carries on, and that the recipe is finished.
"""

from signal import SIGTERM

from ..case import Expect, verdict
from ..neighbours import Neighbours

BUG = 72
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    cell = Neighbours(has_source_address=trigger)
    cell.start_recipe(8)
    cell.plant.signal(cell.leader, SIGTERM)
    gap, recipe = cell.longest_gap(4), cell.kiln.values()
    verdict(gap > 1 or len(recipe) < 8, f"the oven waited {gap:.1f} s, and the kiln got {recipe}")
