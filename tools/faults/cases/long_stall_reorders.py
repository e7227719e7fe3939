"""A cell has no source address. The leader's path to its controller stalls under "set 100" for
longer than `transit_max_ms`, and the leader is paused. The path then delivers what it held.

The right result is that "set 100" doesn't undo the next leader's "set 200".
"""

from ..case import Expect, verdict, within
from ..modbus import write
from ..stalls import StalledWrite

BUG = 31
EXPECT = Expect.FAULT


def run(trigger: bool) -> None:
    stall = StalledWrite(transit_max_ms=500 if trigger else 20000)
    within(30 if trigger else 4, lambda: stall.plant.station(stall.follower).ask(write(200), 1))
    stall.release()
    values = stall.device.values()
    verdict(200 in values[: values.index(100)], f"the controller received {values}")
