"""One device is listed under two names. A station has counted 300 ids, and gives up on "set 100". Another station then
sets 200 under the second name (control: the first). The first sets 100 again, with the same id and bytes.

The right result is that it gets no confirmation, since the register keeps 200.
"""

import time

from ..case import Expect, require, verdict
from ..modbus import Device, read, write
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG, EXPECT = 4392, Expect.SOUND


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    plant = Plant(cell(controllers=controller() + controller("alias", port=PORT + 1))).start_all()
    require(plant.takes(write(1)), "the cell takes no write")
    station = plant.station()
    require(all(station.ask(read()) for _ in range(300)), "a poll got no answer")
    require(station.ask(write(100)) == write(100), "the first write failed")
    require(plant.takes(write(200), port=PORT + trigger), "the other station's write failed")
    time.sleep(1)
    is_confirmed = station.ask(write(100), 2, station.transaction) == write(100)
    words = f"confirmed: {is_confirmed}, and the controller received {device.values()}"
    verdict(is_confirmed and device.values()[-1] != 100, words)
