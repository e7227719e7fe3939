"""A stopping node of a retrofit has given up its route to the oven, so a last check of that path
goes to the floating address. The case sends that packet itself. Then a station tries port 9 too.

The right result is that `status` lists only the station's attempt as blocked.
"""

import contextlib
import socket

from ..case import Expect, require, verdict, within
from ..modbus import Device
from ..network import inside
from ..plant import FLOOR, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1394, Expect.SOUND


def knock(host: str) -> None:
    with inside(host), contextlib.suppress(OSError):
        socket.create_connection((PLACES["oven"][0], 9), 1.5)


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(PLACES["oven"], "oven")
    plant.start_all().stop("a")

    def blocked() -> str:
        for host in ("a", FLOOR) if trigger else (FLOOR,):
            knock(host)
        rows = str(plant.status()["blocked"])
        return rows if "'10.9.0.20'" in rows else ""

    rows = require(within(PATIENCE, blocked), "the station's attempt isn't listed")
    verdict(f"'{plant.address('a')}'" in rows, f"the blocked attempts are {rows}")
