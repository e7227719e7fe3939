"""Renaming a controller lifts a station's limit on its tag, and neither `diff` nor `apply` objects.

1. Two ovens have a tag "setpoint". A station may write "paint/*", with "paint/* tag 'setpoint' ..220".
2. A revision renames one oven (control: and its row of the tags).
3. The station writes 999.9 to it.

Right: the write doesn't reach the oven, or `apply` refuses, as it does if the limit is a `Max`.
"""

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant, cell, controller

BUG = 1502
EXPECT = Expect.SOUND
DRYER = ("127.0.0.11", 5020)
TAGS = (
    "name,controller,address,type,scale\nsetpoint,oven,40,int16,0.1\nsetpoint,dryer,40,int16,0.1\n"
)
STATION = """[[station]]
name = "screens"
hosts = ["127.0.0.0/8"]
write = ["paint/*", "paint/* tag 'setpoint' ..220"]
"""


def run(trigger: bool) -> None:
    plant = Plant(cell(controllers=controller() + controller("dryer", DRYER, 6002)))
    oven, _ = Device(DEVICE), Device(DRYER)
    tags = plant.folder / "tags.csv"
    tags.write_text(TAGS)
    plant.file.write_text('tags = "tags.csv"\n' + plant.file.read_text() + STATION)
    plant.succeed("init", FILE)
    plant.start_all()
    plant.succeed("apply", FILE, "--reason", "the first")
    require(plant.takes(write(2000, 40)), "200.0 did not pass")
    require(not plant.station().ask(write(9998, 40), 2), "the limit did not hold at first")

    plant.file.write_text(plant.file.read_text().replace('"oven"', '"oven-1"'))
    tags.write_text(TAGS if trigger else TAGS.replace("oven", "oven-1"))
    said = ""
    for command in (("diff", FILE), ("apply", FILE, "--reason", "a new name")):
        done = plant.qgate(*command)
        said += done.stdout + done.stderr
    plant.station().ask(write(9999, 40), 3)
    require(plant.takes(write(2001, 40)), "200.1 did not pass")
    verdict(9999 in oven.values(), f"the oven got {oven.values()} after {said!r}")
