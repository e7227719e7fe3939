"""A device that another cell guarded during an outage keeps its old values as certain.

The oven is set to 1800. The network between its cell's nodes fails, so the operator gives the oven
to a second cell by the manual. There it is set to 2600. He gives it back, and the network returns.
The right result is an uncertain value in the first cell, as in the control, which has no outage.
"""

import json

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..network import lose
from ..plant import CELL, DEVICE, FILE, Plant, cell, controller

BUG = 1523
EXPECT = Expect.SOUND
IS_LONG = True
PUMP, FAN = ("127.0.0.11", 5020), ("127.0.0.12", 5020)


def cells(keeper: str) -> str:
    paint = controller("pump", PUMP, 6002) + controller() * (keeper == CELL)
    spare = controller("fan", FAN, 6003) + controller() * (keeper == "spare")
    return cell(controllers=paint) + cell("spare", "def", controllers=spare)


def run(trigger: bool, restarted: str = "") -> None:
    oven, *_ = [Device(address) for address in (DEVICE, PUMP, FAN)]
    plant = Plant(cells(CELL), nodes="abcdef").start_all()
    plant.succeed("apply", FILE, "--reason", "first")
    require(plant.takes(write(1800, 40)), "no first write")

    def give(old: str, new: str) -> None:
        for before, after in ((old, ""), ("", new)):
            require(plant.edit(cells(before), cells(after)), "the change was refused")
            done = plant.qgate("apply", FILE, "--reason", "the oven")
            require("6 of 6" in done.stdout, done.stdout + done.stderr)

    plant.succeed("export", FILE, "--cell", CELL)  # Waits for the outcome.
    if trigger:
        lose(
            "ip daddr 127.0.0.1-127.0.0.3 th dport 7400",
            "ip saddr 127.0.0.1-127.0.0.3 th sport 7400",
            on_loopback=True,
        )
        require(not plant.takes(write(9, 42), seconds=12), "no outage")
    give(CELL, "spare")
    require(plant.takes(write(2600, 40), "d"), "no write through the second cell")
    give("spare", CELL)
    for node in restarted:
        plant.stop(node)
        plant.start(node)
    lose(on_loopback=True)
    require(plant.takes(write(7, 41)), "no write after the outage")
    plant.await_health()
    done = plant.qgate("state", FILE, "--cell", CELL, "--format", "jsonl")
    [line] = [it for it in map(json.loads, done.stdout.splitlines()) if it["address"] == 40]
    require(plant.takes(write(1800, 40)), "no last write")
    plant.succeed("export", FILE, "--cell", CELL)
    changes = [it["values"][0] for it in plant.log("--register", "40", "--changes")]
    figure = f"state {line['value']} ({line.get('uncertain')}), notes {done.stderr!r}"
    verdict(line["value"] == 1800, f"the oven got {oven.values()}; {figure}; --changes {changes}")
