"""Two machines run the manual's loop for patching at the same time, for nodes b and c (control: only b's).

The right result is that one alone gets a yes, and the other only once that node has been restarted.
"""

from concurrent.futures import ThreadPoolExecutor

from ..case import Expect, require, verdict, within
from ..modbus import Device
from ..patching import PATIENCE, can_stop, gets_a_yes
from ..plant import DEVICE, Plant

BUG, EXPECT = 4073, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant, nodes = Plant().start_all(), "bc" if trigger else "b"

    def ask_together() -> set[str]:
        answers = ThreadPoolExecutor().map(lambda node: can_stop(plant, node), nodes)
        return {node for node, is_yes in zip(nodes, answers, strict=True) if is_yes}

    allowed = require(within(PATIENCE, ask_together), "no node was ever allowed to stop")
    allowed |= ask_together() | ask_together()
    if len(allowed) > 1:
        verdict(True, "both can stop, it says")
    first = allowed.pop()
    plant.stop(first)
    plant.start(first)
    has_turn = gets_a_yes(plant, "c" if first == "b" else "b")
    verdict(not has_turn, f"{first} went first, and the other then had its turn: {has_turn}")
