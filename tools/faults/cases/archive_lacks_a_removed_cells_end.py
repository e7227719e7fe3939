"""A cell is removed just after a write, and archived at once (control: 3 s later), four times.

The right result is that each run has the write or fails, and that a later one has it.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant
from .hall_readers_lose_a_removed_cell import in_hall

BUG, EXPECT = 1702, Expect.SOUND


def run(trigger: bool) -> None:
    for number in range(2):
        Device((DEVICE[0], DEVICE[1] + number))
    old, rest = in_hall("old", "north", 0), in_hall("paint", "north", 1)
    plant = Plant(old + rest).start_all()
    (plant.folder / "archive").mkdir()
    for value in range(4441, 4445):
        plant.succeed("apply", FILE, "--reason", "in use")
        require(plant.takes(write(value)), "no write passed")
        plant.edit(old, "")
        plant.succeed("apply", FILE, "--reason", "scrapped")
        time.sleep(0 if trigger else 3)
        if not within(
            20, lambda: not plant.qgate("archive", FILE, "a", "--to", "archive").returncode
        ):
            verdict(True, "the cell can't be archived")
        if f"= {value}" not in plant.qgate("log", "archive", "--cell", "old").stdout:
            verdict(True, "a run succeeded without the cell's last write")
        plant.edit(rest, old + rest)
    verdict(False, "each run that succeeded had the last write")
