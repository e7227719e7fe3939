"""A node is down, and a VPN then turns forwarding on and adds a routing rule without a priority,
which goes ahead of all others (control: it adds none).

The right result is that no datagram passes the machine.
"""

from ..boots import OVEN, open_ways
from ..case import Expect, shell, verdict
from ..modbus import Device
from ..retrofit import retrofit

BUG, EXPECT = 1326, Expect.SOUND


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    plant.start_all().kill("a")
    if trigger:
        shell("ip rule add table main suppress_prefixlength 0", "a")
    ways = open_ways(forwards=True)
    verdict(ways, f"datagrams pass unlogged in these ways: {ways}")
