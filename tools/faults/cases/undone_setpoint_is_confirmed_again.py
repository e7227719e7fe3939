"""A station has counted 300 ids, and goes on to the next only once it has a reply. It gives up on "set 100", whose
confirmation comes late. Another station then sets 200 (control: another register). The first sets 100 again, with
the same id and bytes.

The right result is that it gets the old confirmation only if the register is still at 100, as in the control.
"""

import time

from ..case import Expect, require, verdict
from ..modbus import Device, read, write
from ..plant import DEVICE, Plant

BUG, EXPECT = 4032, Expect.SOUND


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    require(plant.takes(write(1)), "the cell takes no write")
    station = plant.station()
    require(all(station.ask(read()) for _ in range(300)), "a poll got no answer")
    # To the gate, a station that discards a confirmation is like one that reads it.
    require(station.ask(write(100)) == write(100), "the first write failed")
    require(plant.takes(write(200, 0 if trigger else 9), "b"), "the other station's write failed")
    time.sleep(1)
    is_confirmed = station.ask(write(100), 2, station.transaction) == write(100)
    words = f"confirmed: {is_confirmed}, and the controller received {device.values()}"
    verdict(is_confirmed == trigger or device.values().count(100) > 1, words)
