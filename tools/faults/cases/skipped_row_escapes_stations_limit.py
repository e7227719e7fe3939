"""A station's limit on a tag's name doesn't hold where the row of that name is skipped.

1. An oven and a dryer have a tag "setpoint". A station has "paint/* tag 'setpoint' ..220".
2. The oven's row is the range 40-42, for three zones, and is skipped (control: it is 40).
3. The station writes 999.9 to the oven.

Right: the write doesn't reach the oven, or the files are refused, as they are if the limit is a `Max`.
"""

from ..case import Expect, require, verdict
from ..modbus import Address, Device, write
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller

BUG = 1502
EXPECT = Expect.SOUND
STATION = """[[station]]
name = "screens"
hosts = ["127.0.0.0/8"]
write = ["paint/*", "paint/* tag 'setpoint' ..220"]
"""


def attempt(dryer: Address, row: str) -> None:
    plant = Plant(cell(controllers=controller() + controller("dryer", dryer, 6002)))
    devices = {address: Device(address) for address in {DEVICE, dryer}}
    tags = f"name,controller,address,type,scale\nsetpoint,dryer,40,int16,0.1\n{row}"
    (plant.folder / "tags.csv").write_text(tags)
    plant.file.write_text('tags = "tags.csv"\n' + plant.file.read_text() + STATION)
    done = plant.qgate("init", FILE)
    print(done.stdout, done.stderr)
    if done.returncode:
        verdict(False, "the files were refused")
    plant.start_all().succeed("apply", FILE, "--reason", "First")
    require(plant.takes(write(2000, 40)), "200.0 did not pass")
    require(not plant.station(port=6002).ask(write(9998, 40), 2), "the dryer has no limit")
    plant.station(port=PORT).ask(write(9999, 40), 3)
    got = devices[DEVICE].values()
    verdict(9999 in got, f"under a limit of 2200, the device got {got}")


def run(trigger: bool) -> None:
    attempt(("127.0.0.11", 5020), f"setpoint,oven,{'40-42' if trigger else 40},int16,0.1\n")
