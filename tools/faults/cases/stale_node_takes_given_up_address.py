"""A cell with a floating address is removed. The machine that held the address is then replaced,
and gets the files from before that.

The right result is that it leaves the address alone, since another cell may have it by now.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station
from ..network import plug
from ..plant import CELL, FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 280
EXPECT = Expect.SOUND

FLOATING = "10.9.0.50"


def is_held() -> bool:
    try:
        Station((FLOATING, 502), FLOOR)
    except OSError:
        return False
    return True


def run(trigger: bool) -> None:
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING}"')
    other = cell("other", controllers=controller("mixer", (NETWORK_DEVICE[0], 503), 6002))
    plant = Plant(cell(controllers=oven) + other, on_network=True)
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    for port in (502, 503):
        Device((NETWORK_DEVICE[0], port), "plc")
    plant.start_all()
    require(within(PATIENCE, is_held), "no node took the address")
    status = next(it for it in plant.status()["cells"] if it["name"] == CELL)
    holder = status["addresses"][0]["holder"]
    first = {file: file.read_text() for file in (plant.file, plant.folder / "keys/roster")}

    require(plant.edit(cell(controllers=oven), ""), "`init` refused to remove the cell")
    plant.reload()
    require(within(PATIENCE, lambda: not is_held()), "the address outlived its cell")
    plant.kill(holder)
    for file, text in first.items() if trigger else ():
        file.write_text(text)
    plant.start(holder, "new-disk")

    def knows_itself_the_holder() -> bool:
        cells = [it for it in plant.status()["cells"] if it["name"] == CELL]
        is_its = cells and cells[0]["answered_by"] == [holder]
        return bool(is_its) and (cells[0]["commit_index"] or 0) >= status["commit_index"]

    if trigger:
        require(within(PATIENCE, knows_itself_the_holder), "it did not copy the old cell's chain")
    time.sleep(5)
    require(plant.processes[holder].poll() is None, "the new machine has exited")
    is_taken = is_held()
    verdict(is_taken, f"the new machine {'took' if is_taken else 'left'} the address")
