"""A device that is listed twice keeps its limits and `logged_reads` under one name only.

The oven has a Max and a logged read. Its address is added again as `oven-old`, and the nodes are
reloaded. Right: `init` refuses the file for each of the two, and no node opens the second name.
"""

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant, controller

BUG, EXPECT = 1344, Expect.SOUND
TAGS = "Name,Controller,Address,Max\nsetpoint,oven,0,220\n"


def run(trigger: bool) -> None:
    oven, plant = Device(DEVICE), Plant()
    twin = controller("oven-old", DEVICE if trigger else ("127.0.0.11", 5020), 6002)
    first = plant.file.read_text()
    plant.file.write_text(first + 'logged_reads = ["holding 100"]\n' + twin)
    accepted = [plant.qgate("init", FILE, "--check").returncode == 0]
    (plant.folder / "tags.csv").write_text(TAGS)
    plant.file.write_text(f'tags = "tags.csv"\n{first}')
    require(plant.start_all().takes(write(200)), "a sound write fails")

    plant.file.write_text(plant.file.read_text() + twin)
    accepted.append(plant.qgate("init", FILE).returncode == 0)
    plant.reload()
    plant.takes(write(999), seconds=3, port=6002)
    is_faulty = trigger and any(accepted) or 999 in oven.values()
    verdict(is_faulty, f"init accepted the files: {accepted}; the oven got {oven.values()}")
