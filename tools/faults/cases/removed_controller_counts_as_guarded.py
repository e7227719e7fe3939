"""Where nodes run their own files, a report inside one controller's absence says "The gate ran throughout".

The oven leaves the plant file by a reload, a station writes straight to it, and it returns.

Right: a report on that write's time isn't guarded. The control's report covers the whole absence.
"""

import time
from datetime import UTC, datetime

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..plant import CELL, DEVICE, FILE, Plant, cell, controller

BUG, EXPECT = 1361, Expect.SOUND
MIXER = ("127.0.0.11", 5020)


def now() -> str:
    return datetime.now(UTC).isoformat()


def run(trigger: bool) -> None:
    for address in (DEVICE, MIXER):
        Device(address)
    mixer = controller("mixer", MIXER, 6002)
    plant = Plant(cell(controllers=controller() + mixer)).start_all()
    require(plant.takes(write(1800, 40)), "no first write")
    began = now()
    require(plant.edit(controller() + mixer, mixer), "the removal was refused")
    plant.reload()
    for node in plant.nodes:
        gone = within(60, lambda: not plant.takes(write(1, 61), node, seconds=1))  # noqa: B023
        require(gone, "the oven is still served")
    require(plant.takes(write(2, 61), port=6002), "the mixer isn't served")
    time.sleep(5)
    start = now()
    Station(DEVICE).ask(write(2600, 40))
    end = now()
    time.sleep(5)
    require(plant.edit(mixer, controller() + mixer), "the return was refused")
    plant.reload()
    require(plant.takes(write(1, 60)), "the oven didn't return")
    plant.succeed("export", FILE, "--cell", CELL)  # Waits for the outcome.
    start, end = (start, end) if trigger else (began, now())
    report = plant.succeed("report", FILE, "--cell", CELL, "--from", start, "--to", end)
    is_guarded = "The gate ran throughout" in report
    verdict(is_guarded, f"the report calls that time guarded: {is_guarded}")
