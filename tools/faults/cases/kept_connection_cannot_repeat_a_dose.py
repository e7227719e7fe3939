"""A station's idle connection outlives the kill of its floating address's holder, and no reply on it is ever
late. Seconds later it gives one dose three times at a `run_once` address, and connects again after an error.

The right result is that all three run. The control kills another node.
"""

import time

from ..abandoning import SCREEN, Abandoning
from ..case import Expect, require, verdict
from ..modbus import Station, read, write
from ..recipes import FLOATING, FLOATS, holder

BUG, EXPECT = 4376, Expect.FAULT


def run(trigger: bool) -> None:
    site = Abandoning(f'run_once = ["holding 0"]\n{FLOATS}', 'on_failover = "keep"')
    node = holder(site.plant)
    station = Station(FLOATING, SCREEN)
    require(station.ask(write(1, 5)) and station.ask(read()), "the station isn't served")
    time.sleep(1)
    site.plant.kill(node if trigger else max(set(site.plant.nodes) - {node}))
    time.sleep(6)
    require(station.ask(read(), 3) and station.ask(write(2, 5), 3), "it wasn't kept")
    for _ in range(3):
        if not station.ask(write(77), 0.5):
            station = Station(FLOATING, SCREEN)
        time.sleep(1)
    runs = site.device.values().count(77)
    verdict(runs != 3, f"{runs} of 3 doses ran")
