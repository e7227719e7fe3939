"""A key folder's roster names no halls, as one of 0.5.0 doesn't (control: it does). The
administrator makes a bundle, and the first revision removes a cell.

The right result is that the bundle is made, and that the hall's feed has that cell's write.
"""

import re

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant
from .hall_readers_lose_a_removed_cell import in_hall

BUG, EXPECT = 1700, Expect.SOUND


def run(trigger: bool) -> None:
    for number in range(2):
        Device((DEVICE[0], DEVICE[1] + number))
    old = in_hall("old", "north", 0)
    plant = Plant(old + in_hall("paint", "north", 1))
    roster = plant.folder / "keys/roster"
    text, count = re.subn(r"\[halls\]\n(.+\n)+", "", roster.read_text())
    require(count, "the roster has no halls")
    if trigger:
        roster.write_text(text)
    bundle = plant.qgate("bundle", FILE, "--node", "a", "--to", "bundles")
    require(plant.start_all().takes(write(4444)), "no write passed")
    plant.edit(old, "")
    plant.succeed("apply", FILE, "--reason", "scrapped")
    feed = ("feed", FILE, "--hall", "north", "--once", "--state", "state")
    is_fed = within(10, lambda: "[4444]" in plant.qgate(*feed).stdout)
    verdict(bundle.returncode or not is_fed, f"fed: {is_fed}; bundle: {bundle.stderr!r}")
