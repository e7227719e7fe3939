"""The oven may reach the mixer. The press may not, and sends to the node that has the mixer's
address all the same. Then the oven loses its right, and writes on its open connection.

The right result is that neither write arrives.
"""

import contextlib
import time

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, write
from ..plant import FILE, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1357, Expect.SOUND
MIXER, REACH = PLACES["mixer"], 'may_reach = ["paint/mixer"]'


def write_from(host: str, value: int) -> Station | None:
    with contextlib.suppress(OSError):
        station = Station(MIXER, host)
        return station if station.ask(write(value), 3) else None
    return None


def run(trigger: bool) -> None:
    plant = retrofit(oven=REACH, mixer="", press="")
    devices = {name: Device(address, name) for name, address in PLACES.items()}
    plant.start_all()
    station = require(within(PATIENCE, lambda: write_from("oven", 1)), "the oven can't write")
    if trigger:
        mac = shell(f"ip neigh show {MIXER[0]}", "oven").split()[4]
        shell(f"ip neigh replace {MIXER[0]} lladdr {mac} dev eth0", "press")
    write_from("press", 2)
    plant.edit(REACH, "")
    plant.succeed("apply", FILE, "--reason", "no neighbour")
    time.sleep(2)
    if trigger:
        station.ask(write(3), 3)
    got = set(devices["mixer"].values())
    verdict(got != {1}, f"the mixer got {sorted(got)}")
