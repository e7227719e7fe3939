"""A controller's name has two addresses, and the first refuses connections.

The right result is that writes reach the second, although the chain at first names the other.
"""

from ..case import Expect, folder, shell, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1310
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    hosts, second = folder() / "hosts", ("127.0.0.211", DEVICE[1])
    hosts.write_text(f"{DEVICE[0]} oven.plant.test\n" * trigger + f"{second[0]} oven.plant.test\n")
    shell(f"mount --bind {hosts} /etc/hosts")
    oven = Device(second)
    plant = Plant(cell(controllers=controller(address=("oven.plant.test", DEVICE[1])))).start_all()
    station = plant.station()
    within(30, lambda: station.ask(write(7), 2))
    verdict(not oven.values(), f"the second address got {oven.values()}")
