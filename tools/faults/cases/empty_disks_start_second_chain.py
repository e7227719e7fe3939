"""A cell runs, but no `qgate init` sees it running. All three of its disks are then replaced.

The right result is that the cell waits for an operator to accept the loss.
"""

from ..case import Expect
from ..chains import judge_empty, run_once
from ..plant import FILE, NODES, Plant

BUG = 15
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = Plant()
    run_once(plant)
    if not trigger:
        plant.succeed("init", FILE)
    judge_empty(plant, NODES)
