"""Two nodes are down. The oven's name then comes to stand for another address, and another device has
the old one. A screen polls the last node. The control leaves the peers running.

The right result is that within 20 s the screen no longer gets the other device's values.
"""

from ..case import Expect, folder, require, shell, verdict, within
from ..modbus import Device, read, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1310
EXPECT = Expect.SOUND
FORMER = bytes([3, 2, 0, 7])


def run(trigger: bool) -> None:
    hosts, address = folder() / "hosts", ("127.0.0.11", DEVICE[1])
    hosts.write_text(f"{DEVICE[0]} oven.plant.test\n")
    shell(f"mount --bind {hosts} /etc/hosts")
    other, _ = Device(DEVICE), Device(address)
    plant = Plant(cell(controllers=controller(address=("oven.plant.test", DEVICE[1])))).start_all()
    require(plant.takes(write(1)), "the cell takes no writes")
    other.answer = lambda _: FORMER
    for node in "bc" * trigger:
        plant.stop(node)
    screen = plant.station("a")
    require(within(30, lambda: screen.ask(read(), 2) == FORMER), "polls don't go on")
    hosts.write_text(f"{address[0]} oven.plant.test\n")
    has_moved = within(20, lambda: screen.ask(read(), 2) != FORMER)
    verdict(not has_moved, f"polls left the former address within 20 s: {has_moved}")
