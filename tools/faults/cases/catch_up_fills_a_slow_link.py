"""Each node's cable carries 10 Mbit/s. Node c gets a new disk, and copies 5 MB of history (control: it
keeps its disk). A write that waited behind that copy on its way to a peer would lose its deadline.

The right result is that the copy keeps under 15 ms of bytes in its source's queue.
"""

import json
import shutil
import statistics
import time

from ..case import Expect, require, shell, verdict
from ..catching_up import fill_history
from ..modbus import Device
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PATIENCE, PORT, Plant, cell, controller

BUG, EXPECT = 4280, Expect.SOUND
BYTES_PER_MS = 1250


def queue(node: str) -> tuple[int, int]:
    """How many bytes it has sent, and how many wait."""
    [state] = json.loads(shell("tc -j -s qdisc show dev eth0 root", node))
    return state["bytes"], state["backlog"]


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings="max_in_flight = 16")
    plant = Plant(cell(controllers=oven), on_network=True).start_all()
    fill_history((plant.address("a"), PORT), FLOOR)
    plant.kill("c")
    if trigger:
        shutil.rmtree(plant.folder / "c")
    for node in NODES:
        shell("tc qdisc add dev eth0 root tbf rate 10mbit burst 3000 limit 1000000", node)
    plant.start("c")

    waits, give_up_at = list[float](), time.monotonic() + (PATIENCE if trigger else 3)
    while time.monotonic() < give_up_at:
        sent, waiting = max(queue("a"), queue("b"))
        waits += [waiting / BYTES_PER_MS] * (sent > 100_000 or not trigger)
        if sent > 4_000_000:
            break
    require(waits and (sent > 4_000_000 or not trigger), "c copied no history")
    wait = statistics.median(waits)
    verdict(wait > 15, f"the queue had {wait:.0f} ms of bytes, and at most {max(waits):.0f}")
