"""One node is down, so the floating address can't leave its holder when that one's cable is cut. A
station asks for it in vain meanwhile (control: it doesn't), and stops as the cable is back.

The right result is that the holder doesn't give the address up afterwards.
"""

import time

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device
from ..network import lose
from ..plant import FLOOR, NODES, PATIENCE
from ..retrofit import retrofit
from .cut_off_holder_keeps_address import OVEN, holder

BUG, EXPECT = 1881, Expect.SOUND


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    plant.start_all()
    first = require(within(PATIENCE, holder), "no node holds the address")
    plant.stop(next(it for it in NODES if it != first))
    first = require(within(PATIENCE, holder), "no node holds the address")
    lose(f'iifname "{first}-eth0"', f'oifname "{first}-eth0"')
    for _ in range(12):
        holder() if trigger else time.sleep(0.5)
    # Any question that the holder heard would count in its favour.
    shell("ip neigh flush dev eth0", FLOOR)
    lose()
    gave_up = within(10, lambda: "gave it back" in str(plant.status()))
    verdict(gave_up, f"a sound holder gave the address up: {gave_up}")
