"""A station on a floating address has twenty setpoints confirmed. The holder is then stopped, and hands
the connection over. The station repeats its setpoints.

The right result is that the log calls none of them a retry.
"""

import contextlib
import socket
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read, write
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 520
EXPECT = Expect.SOUND
FLOATING = ("10.9.0.50", 502)


def connect() -> Station | None:
    with contextlib.suppress(OSError):
        station = Station(FLOATING, FLOOR)
        return station if station.ask(write(0), 1) else None
    return None


def is_prompt(station: Station, value: int) -> bool:
    began = time.monotonic()
    return bool(station.ask(write(value))) and time.monotonic() - began < 0.2


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    plant = Plant(cell(controllers=oven), on_network=True).start_all()
    station = require(within(PATIENCE, connect), "a healthy cell took no write")
    holder = plant.status()["cells"][0]["addresses"][-1]["holder"]
    setpoints = [value for value in range(1, 21) if is_prompt(station, value)]
    # Only a connection with nothing unacknowledged is handed over.
    station.ask(read())
    station.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
    if trigger:
        plant.stop(holder)
    again = require(within(PATIENCE, connect), "the address did not move")
    require(setpoints and all(again.ask(write(it)) for it in setpoints), "a repeat had no answer")
    within(PATIENCE, lambda: plant.log()[-1]["outcome"] != "pending")
    marked = [it["index"] for it in plant.log() if it["retry_of"] and it["values"] != [0]]
    verdict(marked, f"{len(marked)} of {len(setpoints)} repeats are marked")
