"""`log --events` shows nothing, and gives no note, for the time of a release that was logged later.

b and c fail, and the cell is released on a. They return, and the release is undone.
The right result is that a search for the events of the outage tells of the release.
In the control, b and c stay up.
"""

from datetime import UTC, datetime

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, NODES, PATIENCE, Plant

BUG = 1521
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(1)), "no first write")
    began = datetime.now(UTC).isoformat()
    for node in "bc" if trigger else "":
        plant.kill(node)
    require(not trigger or not plant.takes(write(9), seconds=4), "no outage")
    order = ("release", FILE, "--cell", CELL)
    require("a has released" in plant.qgate(*order).stdout, "a did not release the cell")
    plant.stop_all()
    ended = datetime.now(UTC).isoformat()
    for node in NODES:
        plant.start(node)
    require(within(PATIENCE, lambda: not plant.qgate(*order, "--undo").returncode), "no undo")
    require(plant.takes(write(2)), "no second write")
    done = plant.qgate("log", "--plant", FILE, "--events", "--from", began, "--to", ended)
    text = done.stdout + done.stderr
    verdict("release" not in text, f"exit {done.returncode}: {text!r}")
