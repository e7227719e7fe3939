"""A panel reaches only the holder of a floating address, and a host that keeps asking for it
reaches only the other two nodes (control: nothing is cut).

The right result is that the panel goes on being served.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..network import lose, plug
from ..plant import FLOOR, NODES, PATIENCE
from ..retrofit import retrofit
from .cut_off_holder_keeps_address import OVEN, holder

BUG, EXPECT = 1388, Expect.SOUND


def between(one: str, other: str) -> str:
    ends = f'{{ "{one}-eth0", "{other}-eth0" }}'
    return f"iifname {ends} oifname {ends}"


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
        lose(*(between(it, FLOOR if it == first else "panel") for it in NODES))
    has_moved = within(12, lambda: holder() not in (None, first))
    verdict(has_moved, f"the address has left the panel: {bool(has_moved)}")
