"""All three nodes are off for six seconds. Node a then starts with a clock that is ten years slow,
as with a dead battery, and b and c follow two seconds apart with right clocks. Once the cell is
healthy, an auditor asks for a report and a search of two seconds in the middle of the outage. This
is repeated until a wins the election. In the control a's clock is right.

The right result is that the report doesn't say that the gate ran, and that the search has a note.
"""

import time

from ..answers import GUARDED, findings, now
from ..case import Expect, require, verdict
from ..clocks import Clock
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG, EXPECT = 4053, Expect.SOUND
TEN_YEARS = 10 * 365 * 86400


def cut_power(plant: Plant, clock: Clock) -> tuple[str, str]:
    """Returns two times within the outage."""
    for node in "abc":
        plant.kill(node)
    time.sleep(2)
    start = now()
    time.sleep(2)
    end = now()
    time.sleep(2)
    plant.start("a", under=clock.under)
    for node in "bc":
        time.sleep(2)
        plant.start(node)
    time.sleep(4)
    require(plant.takes(write(2), "b"), "the cell did not come back")
    time.sleep(1)
    return start, end


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant, clock = Plant().start_all(), Clock(-TEN_YEARS * trigger)
    require(plant.takes(write(1)), "a write was not confirmed")
    time.sleep(2)
    for _ in range(12):
        start, end = cut_power(plant, clock)
        breaks = [it for it in plant.log("--events") if "after a break" in it["details"]]
        if breaks[-1]["node"] == "a":
            break
    require(breaks[-1]["node"] == "a", "a never won the election")
    # The clock is set right, so that it plays no part in the answers.
    clock.set(0)
    time.sleep(3)

    page = plant.succeed("report", FILE, "--cell", CELL, "--from", start, "--to", end)
    search = plant.qgate("log", "--plant", FILE, "--from", start, "--to", end)
    is_silent = search.returncode == 0 and "note:" not in search.stderr
    verdict(GUARDED in page or is_silent, f"search without a note: {is_silent}; {findings(page)}")
