"""A switch passes nothing between a station and the holder of its floating address. Both still
reach the other nodes. (Control: nothing is cut, and another host keeps asking for the address.)

The right result is that the station is served again and stays so, and that in the control the
address stays where it is.
"""

import contextlib
import time

from ..case import Expect, require, shell, verdict, within
from ..datagrams import bound
from ..modbus import Device, Station, write
from ..network import lose
from ..plant import FLOOR, NODES, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1388, Expect.SOUND
OVEN = PLACES["oven"]


def served() -> Station | None:
    with contextlib.suppress(OSError):
        station = Station(OVEN, FLOOR)
        return station if station.ask(write(time.time_ns() % 65521), 3) else None
    return None


def holder() -> str | None:
    """The node that answers the station's ARP."""
    shell("ip neigh flush dev eth0", FLOOR)
    bound(FLOOR, ("", 0)).sendto(b"", (OVEN[0], 9))
    time.sleep(0.5)
    entry = shell(f"ip neigh show {OVEN[0]}", FLOOR)
    return next(
        (it for it in NODES if shell("ip -br link show eth0", it).split()[2] in entry), None
    )


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    plant.start_all()
    time.sleep(7)  # The address goes home.
    first = require(within(PATIENCE, holder), "no node holds the address")
    if not trigger:
        gave_up = within(12, lambda: holder() and "gave it back" in str(plant.status()))
        verdict(gave_up, f"a sound holder gave the address up: {bool(gave_up)}")
    _open = require(within(PATIENCE, served), "no write passed at first")
    ends = f'{{ "{first}-eth0", "{FLOOR}-eth0" }}'
    lose(f"iifname {ends} oifname {ends}")
    shell("ip neigh flush dev eth0", FLOOR)  # Its entry would go stale within a minute.
    station = within(30, served)
    if not station:
        verdict(True, "the station is never served again")
    values = iter(range(1, 999))
    breaks = within(10, lambda: not station.ask(write(next(values))))
    verdict(breaks, f"the station is served again, and loses that again: {breaks}")
