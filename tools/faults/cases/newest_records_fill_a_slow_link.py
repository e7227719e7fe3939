"""Each node's cable carries 10 Mbit/s, and has a queue of 25 ms. Node c is down while the cell logs
500 kB (control: nothing), which the leader still has in memory when c comes back.

The right result is that the leader's queue never overflows, since a write would wait as long in it.
"""

import json

from ..case import Expect, require, shell, verdict, within
from ..catching_up import flood
from ..modbus import Device
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PORT, Plant, cell, controller

BUG, EXPECT = 4281, Expect.FAULT


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    # Sealed records stay in memory for twice the longest deadline.
    settings = "max_in_flight = 16\ndeadline_ms = 10000"
    oven = controller(address=NETWORK_DEVICE, settings=settings)
    plant = Plant(cell(controllers=oven), on_network=True).start_all()
    plant.stop("c")
    flood((plant.address("a"), PORT), 2_000 if trigger else 1, registers=120, host=FLOOR)
    for node in NODES:
        shell("tc qdisc add dev eth0 root tbf rate 10mbit burst 3000 limit 31250", node)
    plant.start("c")
    plant.await_health()

    def count(what: str) -> int:
        queues = [json.loads(shell("tc -j -s qdisc show dev eth0 root", it))[0] for it in "ab"]
        return sum(int(it[what]) for it in queues)

    # The cell can be healthy before c has asked for what it lacks.
    require(not trigger or within(20, lambda: count("bytes") > 400_000), "c was sent nothing")
    drops = count("drops")
    verdict(drops, f"the queues dropped {drops} packets")
