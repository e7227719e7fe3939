"""A node that missed a revision keeps a floating address at which it may serve nothing.

A revision only lets the oven take UDP. The holder of its floating address can't take it, since
another program has that UDP port (control: it can). The address and the device are as before.

Right: stations at the floating address are served, by that node or by another.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, read, write
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, Plant, cell, controller
from ..stale import apply_past, ask, holder

BUG = 1339
EXPECT = Expect.SOUND
GATE = ("10.9.0.50", 502)


def run(trigger: bool) -> None:
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{GATE[0]}"')
    plant = Plant(cell(controllers=oven), on_network=True)
    plug("oven", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "oven")
    plant.start_all().succeed("apply", FILE, "--reason", "the first")
    pdus = map(write, range(1, 9999))
    require(within(60, lambda: ask(GATE, next(pdus))), "no first write")
    stale = holder(plant, GATE[0])
    with_udp = "port = 6001\nudp_stations = true"
    with apply_past(plant, stale, 6001 if trigger else 6005, "port = 6001", with_udp):
        writes = bool(within(45, lambda: ask(GATE, next(pdus))))
        polls = bool(ask(GATE, read()))
        figure = (
            f"writes pass: {writes}; polls: {polls}; held by {stale}, then {holder(plant, GATE[0])}"
        )
        verdict(not writes, figure)
