"""Node c's clock is ten minutes fast. It takes a write, and the cell is released and resumed. The
clock is put right while c is down, which leaves no step. In the control it is right throughout.

The right result is that `state` has the write in its true time, and that no record claims a later one.
"""

import time

from ..case import Expect, require, verdict
from ..clocks import Clock, hold, seconds, start_with_wrong_c, value_at
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG, EXPECT = 1374, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant()
    start_with_wrong_c(plant, Clock(600 * trigger))
    times = [hold(plant, 1, "a"), hold(plant, 2, "c")]
    plant.succeed("release", FILE, "--cell", CELL, "--reason", "test")
    plant.succeed("release", FILE, "--cell", CELL, "--undo", "--reason", "test")
    require(plant.takes(write(1, 9), "c"), "the cell did not resume")
    plant.stop("c")
    plant.start("c")
    require(plant.takes(write(2, 9), "c"), "c did not return")
    states, events = [value_at(plant, at) for at in times], plant.log("--events")
    require(any("released" in it.values() for it in events), "the log has no release")
    ahead = max(seconds(it) for it in events if it["time"]) - time.time()
    verdict(
        states != [1, 2] or ahead > 1, f"state gave {states}; the last event is at {ahead:+.0f} s"
    )
