"""Node c is cut from its peers. Meanwhile a busy station sends it 1,500 writes, and a panel then asks
it to change a setpoint from 180 to 205. All are refused, and the chain only counts the newest.

The right result is that a state and a search for changes each show that dropped write, or else have
the note that a plain search has. In the control the busy station sends 100 writes.
"""

import json
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..network import lose, plug
from ..plant import CELL, FILE, NETWORK_DEVICE, PATIENCE, Plant

BUG, EXPECT = 4056, Expect.FAULT
SETPOINT = 40


def run(trigger: bool) -> None:
    plant = Plant(on_network=True)
    plug("oven", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "oven")
    plant.start_all()
    require(plant.takes(write(180, SETPOINT), "c"), "a write was not confirmed")

    own, peers = plant.address("c"), f"{{ {plant.address('a')}, {plant.address('b')} }}"
    lose(f"ip saddr {own} ip daddr {peers}", f"ip saddr {peers} ip daddr {own}")
    time.sleep(1)
    busy = plant.station("c")
    for value in range(1500 if trigger else 100):
        busy.send(write(value))
        time.sleep(0.002)
    time.sleep(2)
    require(not plant.station("c").ask(write(205, SETPOINT), 3), "a lone node confirmed a write")
    lose()
    require(plant.takes(write(1, 1), "c"), "the node did not return")

    search = "log", "--plant", FILE, "--register", str(SETPOINT)

    def is_told() -> bool:
        done = plant.qgate(*search)
        return "counted" in done.stderr if trigger else "= 205" in done.stdout

    require(within(PATIENCE, is_told), "the chain lacks the refusal")
    state = plant.qgate("state", FILE, "--cell", CELL, "--format", "jsonl")
    changes = plant.qgate(*search, "--changes")
    (line,) = [it for it in map(json.loads, state.stdout.splitlines()) if it["address"] == SETPOINT]
    is_marked = {
        "state": "missed" in line or "uncertain" in line or "counted" in state.stderr,
        "--changes": "→ 205" in changes.stdout or "counted" in changes.stderr,
    }
    verdict(not all(is_marked.values()), f"answers that tell of the dropped setpoint: {is_marked}")
