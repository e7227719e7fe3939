"""The key folder comes from a backup that is older than a cell. That cell is given three other
nodes while none of its own is running.

The right result is a refusal, or nodes that wait for the cell's chain.
"""

import shutil

from ..case import Expect, require, verdict
from ..chains import SPARES, judge_empty, run_once
from ..plant import FILE, NODES, Plant, cell, controller

BUG = 135
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    older = cell("older", controllers=controller("mixer", ("127.0.0.11", 5020), 6002))
    plant = Plant(older, nodes=NODES + SPARES)
    keys, backup = plant.folder / "keys", plant.folder / "backup"
    shutil.copytree(keys, backup)
    require(plant.edit(older, older + cell()), "the new cell was refused")
    run_once(plant)
    plant.succeed("init", FILE)
    shutil.rmtree(keys)
    backup.rename(keys)
    if trigger:
        plant.stop_all()
    if not plant.edit(cell(), cell(nodes=SPARES)):
        verdict(False, "`init` refused")
    judge_empty(plant, SPARES)
