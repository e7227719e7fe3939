"""Two controllers are a gateway's two ports, at one floating address. A revision swaps their names
(control: it changes only a timeout). A later one removes the first of them.

The right result is that both ports take writes after the first, and that a connection to the
remaining port outlasts the second.
"""

import contextlib
import itertools
from functools import partial

from ..case import Expect, verdict, within
from ..modbus import Station, write
from ..plant import FILE, FLOOR
from .change_at_shared_address_closes_neighbour import GATEWAY, gateway_plant, listed

BUG, EXPECT = 1506, Expect.SOUND
VALUES = itertools.count(1)


def served(port: int) -> Station | None:
    with contextlib.suppress(OSError):
        station = Station((GATEWAY, port), FLOOR)
        return station if station.ask(write(next(VALUES)), 3) else None
    return None


def run(trigger: bool) -> None:
    before = listed("one", GATEWAY, 502) + listed("two", GATEWAY, 503)
    plant = gateway_plant(before)
    first, second = (503, 502) if trigger else (502, 503)
    after = listed("one", GATEWAY, first) + listed("two", GATEWAY, second)
    plant.edit(before, after + "timeout_ms = 2000\n")
    plant.succeed("apply", FILE, "--reason", "mislabelled")
    stations = {port: within(20, partial(served, port)) for port in (first, second)}
    station = stations[second]
    if not (stations[first] and station):
        verdict(True, "a port takes no writes after the swap")
    plant.edit(listed("one", GATEWAY, first), "")
    plant.succeed("apply", FILE, "--reason", "one line less")
    answer = within(10, lambda: station.ask(write(next(VALUES)), 3))
    verdict(not answer, f"the remaining port's connection {'works' if answer else 'was closed'}")
