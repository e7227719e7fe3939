"""The plant is shut down. Meanwhile the oven gets another address, and another device the old one, as
with DHCP. The nodes are back 8 s before the name resolves (at once, in the control). A station writes.

The right result is that the other device gets nothing, as under 0.5.0.
"""

import threading

from ..case import Expect, folder, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 1310
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    hosts, address = folder() / "hosts", ("127.0.0.11", DEVICE[1])
    hosts.write_text(f"{DEVICE[0]} oven.plant.test\n")
    shell(f"mount --bind {hosts} /etc/hosts")
    shell("echo hosts: files > /run/nss; mount --bind /run/nss /etc/nsswitch.conf")
    other, oven = Device(DEVICE), Device(address)
    plant = Plant(cell(controllers=controller(address=("oven.plant.test", DEVICE[1])))).start_all()
    require(plant.takes(write(1)), "the cell takes no writes")
    plant.stop_all()
    entry = f"{address[0]} oven.plant.test\n"
    hosts.write_text("" if trigger else entry)
    other.receipts.clear()
    oven.receipts.clear()
    threading.Timer(8, hosts.write_text, [entry]).start()
    for node in NODES:
        plant.start(node)
    values = iter(range(100, 65536))
    require(
        within(60, lambda: plant.takes(write(next(values))) and oven.values(), 0.05), "no write"
    )
    span = other.receipts[-1].time - other.receipts[0].time if other.receipts else 0
    verdict(other.values(), f"the other device ran {len(other.values())} writes in {span:.1f} s")
