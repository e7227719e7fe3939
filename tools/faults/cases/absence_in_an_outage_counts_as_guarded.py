"""The oven leaves the plant file and returns while the cell has no quorum, and meanwhile takes a
write past the gate. First all three nodes are off, and then two, while the third follows the file.
In the control the nodes stay up, and the file as it is.

The right result is a report that doesn't call either time guarded, and no certain value.
"""

import json

from ..bypass import is_guarded_since, now
from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..plant import CELL, DEVICE, FILE, PATIENCE, Plant, cell, controller

BUG, EXPECT = 1361, Expect.SOUND
MIXER = controller("mixer", ("127.0.0.11", 5020), 6002)


def run(trigger: bool) -> None:
    Device(DEVICE)
    Device(("127.0.0.11", 5020))
    plant = Plant(cell(controllers=controller() + MIXER)).start_all()

    def value() -> object:
        state = plant.succeed("state", FILE, "--cell", CELL, "--format", "jsonl")
        return json.loads(state.splitlines()[0])["value"] if state else None

    def change(old: str, new: str) -> None:
        log = plant.folder / "a.log"
        reloads = log.read_text().count("reloaded")
        require(plant.edit(old, new), "the change was refused")
        plant.reload()
        if plant.processes:
            within(PATIENCE, lambda: log.read_text().count("reloaded") > reloads)

    found = []
    for off in ("abc", "bc"):
        require(plant.takes(write(1800)) and within(PATIENCE, lambda: value() == 1800), "no value")
        start = now()
        if trigger:
            for node in off:
                plant.kill(node)
            change(controller() + MIXER, MIXER)
            Station(DEVICE).ask(write(2600))
            change(MIXER, controller() + MIXER)
            for node in off:
                plant.start(node)
            plant.await_health()
        if {is_guarded_since(plant, start), value() == 1800} != {not trigger}:
            found.append(off)
    verdict(found, f"the report or the state is wrong with these nodes off: {found}")
