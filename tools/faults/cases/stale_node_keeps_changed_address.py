"""A revision gives the oven's floating address to another device, and its holder can't take that revision.

The right result is that `apply` changes nothing, and that the oven still serves the stations there.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, read
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, Plant, cell, controller
from ..stale import ask, holder, is_refused_past

BUG = 1339
EXPECT = Expect.SOUND
GATE, SPARE = ("10.9.0.50", 502), ("10.9.0.10", 503)


def run(trigger: bool) -> None:
    floating = f'floating_address = "{GATE[0]}"'
    oven = controller(address=NETWORK_DEVICE, settings=floating)
    plant = Plant(cell(controllers=oven), on_network=True)
    plug("oven", "10.9.0.10/24")
    _devices = Device(NETWORK_DEVICE, "oven"), Device(SPARE, "oven")
    plant.start_all().succeed("apply", FILE, "--reason", "the first")
    require(within(60, lambda: ask(GATE, read())), "the address was never served")
    stale, spare = holder(plant, GATE[0]), controller("oven", SPARE, 6004, floating)
    is_refused = is_refused_past(plant, stale, 6004 if trigger else 6005, oven, spare)
    is_served = bool(within(20, lambda: ask(GATE, read())))
    figure = f"refused: {is_refused}; polls at the floating address are answered: {is_served}"
    verdict(not is_served or is_refused != trigger, figure)
