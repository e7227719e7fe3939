"""A cell runs, but no `qgate init` sees it running. Its nodes are stopped, and it is given three
others with `qgate init --forget`.

The right result is a refusal, or nodes that wait for the cell's chain.
"""

import json

from ..case import Expect, verdict
from ..chains import SPARES, judge_empty, run_once
from ..plant import CELL, FILE, NODES, Plant

BUG = 10
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = Plant(nodes=NODES + SPARES)
    run_once(plant)
    if not trigger:
        plant.succeed("init", FILE)
    plant.stop_all()
    text = plant.file.read_text()
    plant.file.write_text(text.replace(json.dumps(list(NODES)), json.dumps(list(SPARES))))
    if (done := plant.qgate("init", FILE, "--forget", CELL)).returncode:
        verdict(False, f"`init` refused: {done.stderr.strip()}")
    judge_empty(plant, SPARES)
