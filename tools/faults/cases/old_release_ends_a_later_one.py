"""As in `move_loses_an_unlogged_release`, but b and c are released before a returns. Node d, to which
a hands its old release, has missed that order.

The right result is that the chain ends no release.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device
from ..plant import CELL, DEVICE, FILE, PATIENCE, Plant
from .move_loses_an_unlogged_release import release_on_a_node_that_fails

BUG = 1681
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(nodes="abcd").start_all()
    release_on_a_node_that_fails(plant, moves=True)

    def events() -> list[tuple[str, str]]:
        return [(it["event"], it["node"]) for it in plant.log("--events")]

    plant.stop("d")
    starts = events().count(("started", "d"))
    plant.qgate("release", FILE, "--cell", CELL)
    plant.start("d")
    require(within(PATIENCE, lambda: events().count(("started", "d")) > starts), "d is not back")
    if trigger:
        plant.start("a")
        kept = plant.folder / "a/released"
        require(within(PATIENCE, lambda: not kept.read_text()), "a has kept its release")
    ends = [node for event, node in events() if event == "resumed"]
    verdict(ends, f"the chain ends the releases of {ends}")
