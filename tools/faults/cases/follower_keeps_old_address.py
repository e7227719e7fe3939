"""A controller's name comes to stand for another address, and another device gets the old one. The
leader is then stopped.

The right result is that its successor's writes reach the device which the name stands for.
"""

import time

from ..case import Expect, folder, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 103
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    hosts, new = folder() / "hosts", ("127.0.0.11", DEVICE[1])
    hosts.write_text(f"{DEVICE[0] if trigger else new[0]} oven.plant.test\n")
    shell(f"mount --bind {hosts} /etc/hosts")
    other, oven = Device(DEVICE), Device(new)
    named = controller(address=("oven.plant.test", DEVICE[1]))
    plant = Plant(cell(controllers=named)).start_all()
    hosts.write_text(f"{new[0]} oven.plant.test\n")
    time.sleep(10)
    plant.stop(plant.leader())
    station = plant.station(min(plant.processes))
    require(within(30, lambda: station.ask(write(7), wait=2)), "the cell takes no writes")
    verdict(other.values(), f"the oven got {oven.values()}, and the other device {other.values()}")
