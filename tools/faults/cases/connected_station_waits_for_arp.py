"""A switch passes nothing between a connected station and the holder of its floating address. The
station's ARP entry stays good for minutes. (Control: it is cut from all three nodes for 2 s.)

The right result is that the station is served again, and that in the control no node gives the
address up.
"""

import time

from ..case import Expect, require, shell, take_priority, verdict, within
from ..modbus import Device
from ..network import lose
from ..plant import FLOOR, PATIENCE
from ..retrofit import retrofit
from .cut_off_holder_keeps_address import OVEN, holder, served

BUG, EXPECT = 2542, Expect.SOUND


def run(trigger: bool) -> None:
    take_priority()
    plant = retrofit(oven="")
    shell("sysctl net.ipv4.neigh.eth0.base_reachable_time_ms=900000", FLOOR)
    Device(OVEN, "oven")
    plant.start_all()
    time.sleep(7)  # The address goes home.
    _open = require(within(PATIENCE, served), "no write passed at first")
    time.sleep(2)  # It answers its first probe.
    first = require(within(PATIENCE, holder), "no node holds the address")

    if not trigger:
        lose(f'iifname "{FLOOR}-eth0"', f'oifname "{FLOOR}-eth0"')
        time.sleep(2)
        lose()
        gave_up = within(3, lambda: "gave it back" in str(plant.status()))
        verdict(gave_up, f"a sound holder gave the address up: {bool(gave_up)}")
    ends = f'{{ "{first}-eth0", "{FLOOR}-eth0" }}'
    lose(f"iifname {ends} oifname {ends}")
    start = time.monotonic()
    station = within(20, served)
    seconds = time.monotonic() - start
    verdict(not station, f"the station is served: {bool(station)}, after {seconds:.1f} s")
