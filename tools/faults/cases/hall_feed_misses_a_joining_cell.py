"""A revision gives a cell to another hall, whose feed has the files from before it (control: it
changes only a timeout).

The right result is that the feed fails and names the cell.
"""

from ..case import Expect, shell, verdict
from ..modbus import Device
from ..plant import DEVICE, FILE, Plant
from .hall_readers_lose_a_removed_cell import in_hall
from .readers_miss_an_added_cell import COPY

BUG, EXPECT = 1701, Expect.SOUND


def run(trigger: bool) -> None:
    for number in range(2):
        Device((DEVICE[0], DEVICE[1] + number))
    dry = in_hall("dry", "south", 1)
    plant = Plant(in_hall("paint", "north", 0) + dry).start_all()
    shell(COPY, cwd=plant.folder)
    plant.edit(*(('"south"', '"north"') if trigger else (dry, dry + "timeout_ms = 2000\n")))
    plant.succeed("apply", FILE, "--reason", "rebuilt")
    feed = plant.qgate("feed", f"old/{FILE}", "--once", "--state", "state", "--hall", "north")
    objects = feed.returncode != 0 and "dry" in feed.stderr
    verdict(objects != trigger, f"the feed objects: {objects}")
