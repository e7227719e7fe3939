"""A revision adds a cell, and the feed and the witness have the files from before it (control: they
have the new ones).

The right result is that each fails and names the cell, unless it keeps to another hall. That
hall's feed must too, once the cell has joined the hall and been removed.
"""

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PORT, Plant
from .hall_readers_lose_a_removed_cell import in_hall

BUG, EXPECT = 1701, Expect.SOUND
COPY = f"mkdir -p old; cp -r {FILE} keys old"


def run(trigger: bool) -> None:
    for number in range(2):
        Device((DEVICE[0], DEVICE[1] + number))
    plant = Plant(in_hall("paint", "north", 0)).start_all()
    plant.succeed("apply", FILE, "--reason", "first")
    shell(COPY, cwd=plant.folder)
    plant.edit("[[cell]]", in_hall("dry", "south", 1) + "[[cell]]")
    plant.succeed("apply", FILE, "--reason", "a dryer")
    require(plant.takes(write(1), port=PORT + 1), "the new cell took no write")
    if not trigger:
        shell(COPY, cwd=plant.folder)
    feed = ("feed", f"old/{FILE}", "--once", "--state")
    runs = [
        plant.qgate(*feed, "all"),
        plant.qgate("witness", f"old/{FILE}", "heads", "--once"),
        plant.qgate(*feed, "one", "--hall", "north"),
    ]
    for old, new in (('"south"', '"north"'), (in_hall("dry", "north", 1), "")) if trigger else ():
        plant.edit(old, new)
        plant.succeed("apply", FILE, "--reason", "rebuilt")
        runs.insert(0, plant.qgate(*feed, "one", "--hall", "north"))
    objects = [it.returncode != 0 and "dry" in it.stderr and "added" in it.stderr for it in runs]
    verdict(objects != [trigger] * (len(runs) - 1) + [False], f"the readers object: {objects}")
