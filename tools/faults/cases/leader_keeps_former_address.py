"""A controller with `max_connections = 3` is replaced. Its name comes to stand for the new device, and
the old one stays switched on. All the while, a station writes values and reads each back.

The right result is that the writes go over to the new device, and that from then on the old one gets
no request.
"""

import itertools
import time

from ..case import Expect, folder, require, shell, verdict, within
from ..modbus import Device, read, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1310
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    hosts, address = folder() / "hosts", ("127.0.0.11", DEVICE[1])
    hosts.write_text(f"{DEVICE[0] if trigger else address[0]} oven.plant.test\n")
    shell(f"mount --bind {hosts} /etc/hosts")
    old, new = Device(DEVICE), Device(address)
    named = controller(address=("oven.plant.test", DEVICE[1]), settings="max_connections = 3")
    plant = Plant(cell(controllers=named)).start_all()
    station, values = plant.station(plant.leader()), itertools.count(1)

    def exchange() -> bool:
        time.sleep(0.05)
        return bool(station.ask(write(next(values)), wait=2) and station.ask(read(), wait=2))

    require(within(30, exchange), "the cell takes no writes")
    hosts.write_text(f"{address[0]} oven.plant.test\n")
    has_moved = within(30, lambda: exchange() and new.values())
    before = len(old.receipts)
    for _ in range(10):
        exchange()
    astray = len(old.receipts) - before
    verdict(not has_moved or astray, f"the former device got {astray} of the last 20 requests")
