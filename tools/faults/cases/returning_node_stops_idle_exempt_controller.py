"""A controller is exempt from its cell's source address, and `transit_max_ms` is 20 s. Nothing has lately
been written to it. The cell's home node is stopped and started, and the lead returns to it.

The right result is that a write passes, since the exemption has long taken effect.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import NETWORK_DEVICE, Plant, cell, controller

BUG = 1505
EXPECT = Expect.FAULT
IS_LONG = True


def run(trigger: bool) -> None:
    oven = controller(address=NETWORK_DEVICE, settings="use_source_address = false" * trigger)
    cells = cell(settings='source_address = "10.9.0.200"', controllers=oven)
    plant = Plant(cells, "deadline_ms = 1000\ntransit_max_ms = 20000", on_network=True)
    plug("oven", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "oven")
    plant.start_all()
    time.sleep(25)
    plant.stop("a")
    plant.start("a")
    require(within(60, lambda: plant.leader() == "a"), "the lead did not return")
    is_served = plant.takes(write(1), "b", 3)
    verdict(not is_served, f"a write was confirmed within 3 s: {is_served}")
