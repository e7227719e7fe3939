"""A station's link takes packets of at most 256 bytes, as its handshake says. It polls 120 registers at a
floating address, whose holder is then stopped by plan.

The right result is that its next such poll is answered. The control stops no node.
"""

import time

from ..case import Expect, require, shell, verdict
from ..modbus import Device, Station, read
from ..network import plug
from ..plant import NETWORK_DEVICE, Plant, cell, controller
from ..stale import holder

BUG, EXPECT = 4018, Expect.SOUND
FLOATING = ("10.9.0.50", 502)
POLL = read(0, 120)


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    plug("panel", "10.9.0.30/24")
    shell("ip link set eth0 mtu 256", "panel")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    plant = Plant(cell(controllers=oven), on_network=True).start_all()
    node = holder(plant, FLOATING[0])
    station = Station(FLOATING, "panel")
    require(station.ask(POLL), "a healthy cell gave no answer")
    if trigger:
        plant.stop(node)
    require(station.ask(read()), "the connection didn't go along")
    began = time.monotonic()
    answer, waited = station.ask(POLL), time.monotonic() - began
    verdict(not answer, f"the poll got {len(answer or b'')} bytes after {waited:.1f} s")
