"""A retrofitted oven sends a datagram that needs two frames to a server that it may reach.

The right result is that it arrives.
"""

from ..case import Expect, require, verdict, within
from ..datagrams import bound, passes
from ..modbus import Device
from ..plant import FLOOR, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1355, Expect.FAULT


def run(trigger: bool) -> None:
    plant = retrofit(oven='may_reach = ["10.9.0.20 udp 514"]')
    Device(PLACES["oven"], "oven")
    oven, server = bound("oven", PLACES["oven"]), bound(FLOOR, ("10.9.0.20", 514))
    plant.start_all()
    require(within(PATIENCE, lambda: passes(oven, server)), "nothing passes")
    length = 1473 if trigger else 1472
    arrives = within(5, lambda: passes(oven, server, length))
    verdict(not arrives, f"a datagram of {length} bytes arrives: {arrives}")
