"""Another device has the cell's floating address. The nodes start while they can't reach it, but
can reach each other.

The right result is that the device gets all the writes that are sent to its address.
"""

import contextlib
import time

from ..case import Expect, verdict, within
from ..modbus import Device, Station, write
from ..network import lose, plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, Plant, cell, controller

BUG = 139
EXPECT = Expect.FAULT
USED = ("10.9.0.50", 502)


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    plug("other", f"{USED[0]}/24")
    oven, _other = Device(NETWORK_DEVICE, "plc"), Device(USED, "other")
    entry = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{USED[0]}"')
    plant = Plant(cell(controllers=entry), on_network=True)
    if trigger:
        lose('iifname "other-eth0"', 'oifname "other-eth0"')
    for node in NODES:
        plant.start(node)
    within(60 if trigger else 5, plant.is_healthy)
    lose()
    # This leaves the nodes time to find the device.
    time.sleep(5)

    def misleads_a_station() -> bool:
        with contextlib.suppress(OSError):
            Station(USED, FLOOR).ask(write(7))
        return bool(oven.values())

    within(40 if trigger else 5, misleads_a_station)
    verdict(oven.values(), f"the cell's controller got {len(oven.values())} of the device's writes")
