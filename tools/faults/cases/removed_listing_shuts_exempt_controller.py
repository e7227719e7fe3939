"""A cell with a source address lists one gateway twice, with `use_source_address = false`,
since a firewall keeps that address from it. The
operator takes the manual's advice to list it once, and applies the removal of the first entry.

The right result is that the other entry goes on taking writes, and the idle chain stays as it is.
The control removes the second entry instead.
"""

import time

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..network import lose, plug
from ..plant import FILE, NETWORK_DEVICE, PORT, Plant, cell, controller

BUG = 1510
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    lose("ip saddr 10.9.0.60")
    exempt = "use_source_address = false"
    kept = controller("oven", NETWORK_DEVICE, PORT, exempt)
    removed = controller("belt", NETWORK_DEVICE, PORT - 1 if trigger else PORT + 1, exempt)
    cells = cell(settings='source_address = "10.9.0.60"', controllers=removed + kept)
    plant = Plant(cells, on_network=True).start_all()
    require(plant.takes(write(1)), "the cell took no write at first")
    plant.file.write_text(plant.file.read_text().replace(removed, ""))
    applied = plant.qgate("apply", FILE, "--reason", "List the gateway once").returncode

    def length() -> int:
        return int(plant.status()["cells"][0]["commit_index"])

    before = length()
    time.sleep(3)
    grown = length() - before
    takes = plant.takes(write(2), seconds=15)
    status = plant.qgate("status", FILE).returncode
    verdict(
        not takes,
        f"apply gave {applied} and status {status}; the idle chain grew by {grown} records in 3 s; "
        f"a write was {'confirmed' if takes else 'refused for 15 s'}",
    )
