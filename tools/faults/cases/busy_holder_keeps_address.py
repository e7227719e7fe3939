"""The holder of a floating address serves one station, and a switch passes nothing between it and
another (control: nothing is cut).

The right result is that the other station is served too, and that the first keeps its connection.
"""

import time

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, write
from ..network import lose, plug
from ..plant import FLOOR, PATIENCE
from ..retrofit import retrofit
from .cut_off_holder_keeps_address import OVEN, holder, served

BUG, EXPECT = 1388, Expect.SOUND


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    plug("panel", "10.9.0.21/24")
    plant.start_all()
    time.sleep(7)  # The address goes home.
    first = require(within(PATIENCE, holder), "no node holds the address")
    panel = Station(OVEN, "panel")
    require(panel.ask(write(1), PATIENCE), "the panel isn't served")
    if trigger:
        ends = f'{{ "{first}-eth0", "{FLOOR}-eth0" }}'
        lose(f"iifname {ends} oifname {ends}")
    shell("ip neigh flush dev eth0", FLOOR)
    station = within(20, served)
    is_kept = bool(panel.ask(write(2), PATIENCE))
    served_too = f"the other station is served: {bool(station)}"
    verdict(not (station and is_kept), f"{served_too}, and the panel is: {is_kept}")
