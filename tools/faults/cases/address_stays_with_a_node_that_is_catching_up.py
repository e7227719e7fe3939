"""Node c holds a floating address. The power fails, and c's disk does not survive that. All three nodes
start, and c copies a long history (control: the copy is over at once). Nodes a and b have a quorum.

The right result is that a station's write to the address is confirmed.
"""

import shutil
from signal import SIGSTOP

from ..case import Expect, require, shell, verdict, within
from ..catching_up import fill_history, is_recovering, slow_down_copies_to_c
from ..modbus import Device, write
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PATIENCE, Plant, cell, controller
from ..stale import ask, holder

BUG, EXPECT = 4051, Expect.SOUND
FLOATING = ("10.9.0.50", 502)
# This name makes c the cell's home.
CELL = "paint2"


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    settings = f'floating_address = "{FLOATING[0]}"\nmax_in_flight = 16'
    oven = controller(address=NETWORK_DEVICE, settings=settings)
    plant = Plant(cell(CELL, controllers=oven), on_network=True)

    def boot() -> None:
        for node in NODES:
            plant.start(node, under=["env", f"QGATE_MEMO_DIR={plant.folder}/memos"])

    boot()
    plant.await_health()
    fill_history(FLOATING, FLOOR)
    require(within(PATIENCE, lambda: holder(plant, FLOATING[0]) == "c"), "c lacks the address")

    for node in NODES:
        plant.signal(node, SIGSTOP)
    for node in NODES:
        plant.kill(node)
    shutil.rmtree(plant.folder / "memos")
    shutil.rmtree(plant.folder / "c")
    shell("ip neigh flush all", FLOOR)
    for node in "ab" if trigger else "":
        slow_down_copies_to_c(plant, "eth0", node)
    boot()
    require(plant.takes(write(1), "a"), "a and b have no quorum")

    is_served = within(30, lambda: ask(FLOATING, write(2)) == write(2))
    require(not trigger or is_recovering(plant, "c"), "c has caught up")
    verdict(not is_served, f"the address is served: {is_served}")
