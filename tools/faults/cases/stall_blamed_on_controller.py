"""The leader's path to an idle controller stalls while a station writes.

The right result is that the log puts no drop down to a busy controller.
"""

import time

from ..case import Expect, background, require, take_priority, verdict
from ..modbus import write
from ..stalls import Stallable

BUG = 99
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    take_priority()
    cell = Stallable("deadline_ms = 20")

    def keep_writing() -> None:
        for value in range(200):
            cell.station.send(write(value))
            time.sleep(0.01)

    background(keep_writing)
    time.sleep(0.5)
    if trigger:
        cell.stall()
    time.sleep(2)
    cell.resume()
    require(cell.plant.takes(write(200), cell.follower), "the cell did not recover")
    time.sleep(2)
    blamed = sum(line.get("reason") == "controller_busy" for line in cell.plant.log())
    verdict(blamed, f"{blamed} drops are put down to a busy controller")
