"""A move makes a node throw away a release that it has not logged yet.

b and c are down, and the cell is released on a, which then fails too. b and c return without a
reboot, and the cell is moved from a to d. a returns with its disk.
The right result is that the release is logged then, as in the control, which has no move.
"""

from datetime import UTC, datetime

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG = 1527
EXPECT = Expect.SOUND


def release_on_a_node_that_fails(plant: Plant, moves: bool) -> None:
    require(plant.takes(write(1)), "no first write")
    plant.kill("b")
    plant.kill("c")
    order = plant.qgate("release", FILE, "--cell", CELL)
    require("a has released" in order.stdout, "a did not release the cell")
    plant.kill("a")
    plant.start("b")
    plant.start("c")
    require(plant.takes(write(2), "b"), "no second write")
    if moves:
        require(plant.edit('["a", "b", "c"]', '["d", "b", "c"]'), "the move was refused")
        plant.qgate("apply", FILE, "--reason", "a is broken")
        plant.succeed("move", FILE, "--cell", CELL)
        plant.qgate("apply", FILE, "--reason", "moved")


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(nodes="abcd").start_all()
    began = datetime.now(UTC).isoformat()
    release_on_a_node_that_fails(plant, moves=trigger)
    plant.start("a")

    def is_told() -> bool:
        page = plant.succeed("report", FILE, "--cell", CELL, "--from", began)
        return "Not guarded throughout" in page

    is_known = within(20, is_told)
    kept = (plant.folder / "a/released").read_text()
    verdict(not is_known, f"the report tells of the release: {is_known}; a's file has {kept!r}")
