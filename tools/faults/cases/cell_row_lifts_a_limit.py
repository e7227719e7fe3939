"""A row of the tags that is skipped lifts another row's `Max`, and nothing says so.

1. The list gives the oven's setpoint, at register 40 of every cell, a `Max` of 220.
2. It also has a row "recipe block" for registers 40-59 of cell paint (control: 41-59). That is a
   range, so it is skipped and gives no tag.
3. A station writes 999.9.

Right: the write doesn't reach the oven, or `qgate init` refuses the list.
"""

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant

BUG = 1501
EXPECT = Expect.SOUND
TAGS = "name,cell,controller,address,type,scale,max\nsetpoint,,oven,40,int16,0.1,220\n"


def attempt(row: str) -> None:
    plant, oven = Plant(), Device(DEVICE)
    (plant.folder / "tags.csv").write_text(TAGS + row)
    if not plant.edit("deadline_ms", 'tags = "tags.csv"\ndeadline_ms'):
        verdict(False, "the list was refused")
    for command in (("init", FILE), ("tags", "tags.csv")):
        done = plant.qgate(*command)
        print(done.stdout + done.stderr)
    plant.start_all()
    require(plant.takes(write(2000, 40)), "200.0 did not pass")
    plant.station().ask(write(9999, 40), 3)
    require(plant.takes(write(2001, 40)), "200.1 did not pass")
    verdict(9999 in oven.values(), f"under a Max of 2200, the oven got {oven.values()}")


def run(trigger: bool) -> None:
    attempt(f"recipe block,paint,oven,{40 if trigger else 41}-59,,,\n")
