"""A cell with a source address guards a controller behind a router. Its link of 2 ms fails for 3 s, and
a backup with a round trip of 600 ms takes over.

The right result is that writes go on.
"""

import time

from ..cable import plug_afar
from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import Plant, cell, controller

BUG = 1379
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    pump = ("10.7.0.10", 502)
    far = controller(address=pump, settings="deadline_ms = 3000\ntimeout_ms = 3000")
    plant = Plant(
        cell(settings='source_address = "10.9.0.100"', controllers=far),
        "deadline_ms = 200",
        on_network=True,
    )
    cable = plug_afar("plc", pump[0], 0.001)
    Device(pump, "plc")
    station = plant.start_all().station()
    time.sleep(3)  # The lead goes home.
    require(within(30, lambda: station.ask(write(1), 4)), "the cell took no write")
    cable.delay = lambda _: None
    station.ask(write(2), 3)
    cable.delay = lambda _: 0.3 if trigger else 0.001
    is_served = within(60, lambda: station.ask(write(3), 4) == write(3))
    verdict(not is_served, f"a write was confirmed within 60 s: {bool(is_served)}")
