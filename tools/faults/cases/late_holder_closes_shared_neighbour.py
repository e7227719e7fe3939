"""A revision removes the first of two controllers at one floating address. It reaches their holder
later than its peers (control: at the same time).

The right result is that a connection to the second controller outlasts that.
"""

from ..case import Expect, require, verdict, within
from ..modbus import write
from ..network import lose
from ..plant import FILE, PATIENCE
from ..stale import holder
from .change_at_shared_address_closes_neighbour import GATEWAY, gateway_plant, listed
from .removal_at_shared_address_closes_neighbour import VALUES, served

BUG, EXPECT = 1506, Expect.SOUND


def run(trigger: bool) -> None:
    first = listed("one", GATEWAY, 502)
    plant = gateway_plant(first + listed("two", GATEWAY, 503))
    plant.succeed("apply", FILE, "--reason", "first")
    node = holder(plant, GATEWAY)
    station = require(within(PATIENCE, lambda: served(503)), "no write passed at first")
    if trigger:
        lose(*(f'{way} "{node}-eth0" tcp dport 7401' for way in ("iifname", "oifname")))
    plant.edit(first, "")
    plant.qgate("apply", FILE, "--reason", "one line less")
    lose()
    plant.succeed("apply", FILE, "--reason", "one line less")
    answer = within(10, lambda: station.ask(write(next(VALUES)), 3))
    verdict(not answer, f"the remaining port's connection {'works' if answer else 'was closed'}")
