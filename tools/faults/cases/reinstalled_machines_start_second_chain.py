"""A cell runs, but no `qgate init` sees it running. All three of its machines are then installed
afresh, so that their key folders are as new as their disks.

The right result is that the cell waits for an operator to accept the loss.
"""

import shutil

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
    plant.stop_all()
    plant.succeed("bundle", FILE, "--to", "bundles")
    shutil.rmtree(plant.folder / "keys")
    for node in NODES:
        shutil.copytree(plant.folder / "bundles" / node, plant.folder, dirs_exist_ok=True)
    judge_empty(plant, NODES)
