"""A write leaves in time, and lies in a stalled path past its deadline while its sender is paused.

The right result is that the log marks it as late.
"""

import time
from signal import SIGCONT

from ..case import Expect, require, verdict, within
from ..stalls import StalledWrite

BUG = 89
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    stall = StalledWrite(transit_max_ms=20000, pauses=trigger)
    time.sleep(2)
    stall.release()
    time.sleep(0.5)
    stall.plant.signal(stall.leader, SIGCONT)
    stall.plant.await_health()

    def forwarded() -> list[dict[str, object]]:
        lines = stall.plant.log()
        return [it for it in lines if it["values"] == [100] and it["outcome"] == "forwarded"]

    require(within(20, forwarded), "the write was not logged as forwarded")
    is_marked = within(3, lambda: "late_us" in forwarded()[0], 0.5)
    verdict(not is_marked, f"it arrived over a second late, and is marked: {is_marked}")
