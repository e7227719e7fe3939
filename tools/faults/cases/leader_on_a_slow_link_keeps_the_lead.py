"""Node a leads, and holds the floating address. Its packets to and from the other two begin to take a
quarter of the deadline each way, and none is lost (control: they stay prompt).

The right result is that a peer takes the lead and the address and keeps them, that the stations' writes
pass, and that `status` names a.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import NETWORK_DEVICE, PATIENCE, Plant, cell, controller
from ..stale import ask, holder
from ..wireless import put_far_from_peers

BUG, EXPECT = 4052, Expect.SOUND
FLOATING = ("10.9.0.50", 502)
DELAY = 0.25


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    plant, delay = Plant(cell(controllers=oven), on_network=True), 0.0
    put_far_from_peers("a", lambda: delay)
    plant.start_all()

    def places() -> set[str]:
        return {plant.leader(), holder(plant, FLOATING[0])}

    def is_named() -> bool:
        problems = plant.status()["problems"]
        return any(
            (it["title"], it["nodes"]) == ("Node is slow to reach", ["a"]) for it in problems
        )

    require(within(PATIENCE, lambda: places() == {"a"}), "a doesn't have the cell")
    # A queue builds up over a second, so no gap between packets looks like a lost node.
    for step in range(1, 26):
        delay = DELAY * step / 25 * trigger
        time.sleep(0.04)
    if trigger and not within(30, lambda: "a" not in places() and is_named()):
        verdict(True, f"the cell is on {places()}, and `status` names a: {is_named()}")

    passes = plant.takes(write(1), "b", 20) and within(20, lambda: ask(FLOATING, write(2)))
    is_wrong = within(8, lambda: "a" in places() if trigger else is_named())
    verdict(is_wrong or not passes, f"the cell is on {places()}; writes pass: {bool(passes)}")
