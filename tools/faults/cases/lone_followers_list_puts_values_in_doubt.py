"""One follower runs a plant file without the oven for a while, as the others guard it. Later it leads.

The right result is a guarded time and a certain value. In the control, no node has that file.
"""

import json
import time
from datetime import UTC, datetime
from signal import SIGHUP

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, NODES, Plant, cell, controller

BUG, EXPECT = 1523, Expect.SOUND
MIXER = ("127.0.0.11", 5020)


def leaders(plant: Plant) -> list[str]:
    """Those of all terms so far. A term's record ends in its leader's name."""
    raw = plant.succeed("log", "--plant", FILE, "--cell", CELL, "--format", "raw")
    terms = [it for it in map(json.loads, raw.splitlines()) if it["kind"] == "term"]
    return [chr(bytes.fromhex(it["body"])[-1]) for it in terms]


def run(trigger: bool) -> None:
    for address in (DEVICE, MIXER):
        Device(address)
    mixer = controller("mixer", MIXER, 6002)
    both = controller() + mixer
    plant = Plant(cell(controllers=both)).start_all()
    require(plant.takes(write(1800, 40)), "no first write")
    began, before = datetime.now(UTC).isoformat(), leaders(plant)
    follower = next(node for node in NODES if node != before[-1])
    for old, new in [(both, mixer), (mixer, both)] * trigger:
        require(plant.edit(old, new), "the change was refused")
        plant.signal(follower, SIGHUP)
        time.sleep(6)
    require(leaders(plant) == before, "the lead moved too early")

    def leads() -> bool:
        require(plant.takes(write(1, 41)), "the cell takes no write")
        if (leader := leaders(plant)[-1]) != follower:
            plant.stop(leader)
            plant.start(leader)
            plant.await_health()
        return follower in leaders(plant)[len(before) :]

    require(within(90, leads), "the follower never led")
    require(plant.takes(write(2, 41)), "no last write")
    state = plant.succeed("state", FILE, "--cell", CELL, "--format", "jsonl").splitlines()
    report = plant.succeed("report", FILE, "--cell", CELL, "--from", began)
    value, is_guarded = json.loads(state[0])["value"], "The gate ran throughout" in report
    verdict(value != 1800 or not is_guarded, f"the value is {value}; guarded: {is_guarded}")
