"""A node that returns from a planned stop takes the lead, and then sends an exempt controller nothing.

1. A cell has a source address. Its oven has `use_source_address = false` (control: true), as every
   UDP controller has in effect, and `transit_max_ms` is 20 s. The plant has settled, and writes pass.
2. The cell's home node is stopped by plan and started again. The lead returns to it by choice.
3. A station on another node writes to the oven.

Right: the write passes, since no write is unanswered and no setting has changed.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, Plant, cell, controller

BUG = 1505
EXPECT = Expect.SOUND
HOME = "a"


def run(trigger: bool) -> None:
    oven = controller(address=NETWORK_DEVICE, settings="use_source_address = false" * trigger)
    cells = cell(settings='source_address = "10.9.0.200"', controllers=oven)
    plant = Plant(cells, "deadline_ms = 1000\ntransit_max_ms = 20000", on_network=True)
    plug("oven", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "oven")
    plant.start_all()
    time.sleep(25)  # The wait that the manual promises after the setting is first made.
    require(plant.takes(write(1), "b"), "no write passed at first")
    require(within(60, lambda: plant.leader() == HOME), "the home node doesn't lead")

    plant.stop(HOME)
    require(plant.takes(write(2), "b", 8), "no write passed during the stop")
    plant.start(HOME)
    require(within(60, lambda: plant.leader() == HOME), "the lead did not return")
    status, began = plant.qgate("status", FILE).returncode, time.monotonic()
    require(plant.takes(write(3), "b"), "no write ever passed again")
    outage = time.monotonic() - began
    reasons = [line.get("reason") for line in plant.log() if line.get("outcome") == "dropped"]
    verdict(
        outage > 8,
        f"writes stopped for {outage:.1f} s; status exited with {status}; drops: {reasons}",
    )
