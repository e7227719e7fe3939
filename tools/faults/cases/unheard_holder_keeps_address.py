"""A switch loses what the holder of a floating address sends to a station, and nothing else.

The right result is that the station is served again.
"""

import time
from collections.abc import Sequence

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device
from ..network import lose
from ..plant import FLOOR, PATIENCE
from ..retrofit import retrofit
from .cut_off_holder_keeps_address import OVEN, holder, served

BUG, EXPECT = 1388, Expect.SOUND


def run(trigger: bool) -> None:
    lose_at_holder(f'iifname "{{}}-eth0" oifname "{FLOOR}-eth0"' if trigger else None)


def lose_at_holder(match: str | None, questions: int = 0, also: Sequence[str] = ()) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    plant.start_all()
    time.sleep(7)  # The address goes home.
    first = require(within(PATIENCE, holder), "no node holds the address")
    for _ in range(questions):
        holder()
    if match:
        lose(match.format(first), *also)
    shell("ip neigh flush dev eth0", FLOOR)
    station = within(20, served)
    verdict(not station, f"the station is served: {bool(station)}")
