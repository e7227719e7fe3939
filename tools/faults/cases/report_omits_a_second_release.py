"""A report leaves out a release that no quorum has logged, if its period has an earlier one.

The cell is released and guarded again. Then b and c fail, and the night shift releases it on a.
The right result is that the shift's report lists both releases. The control has only the second.
"""

from datetime import UTC, datetime

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG = 1518
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    began = datetime.now(UTC).isoformat()
    require(plant.takes(write(1)), "no first write")
    if trigger:
        plant.succeed("release", FILE, "--cell", CELL)
        plant.succeed("release", FILE, "--cell", CELL, "--undo")
    require(plant.takes(write(2)), "no second write")

    def listed() -> int:
        page = plant.succeed("report", FILE, "--cell", CELL, "--from", began)
        return page.count("the cell was released, so stations could write past the gate")

    before = listed()
    plant.kill("b")
    plant.kill("c")
    order = plant.qgate("release", FILE, "--cell", CELL)
    require("a has released" in order.stdout, "a did not release the cell")
    after = listed()
    verdict(after == before, f"releases in the report: {before} before the order, {after} after it")
