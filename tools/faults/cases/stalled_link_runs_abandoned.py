"""A station's uplink keeps its frames for over a second, and then delivers them all. So every probe
is answered in the end, as by a station that dozes. The station has given up on a command meanwhile.

The right result is that the command never runs.
"""

import time

from ..abandoning import SCREEN, Abandoning, stall_uplink
from ..case import Expect

BUG = 275
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    screen = site.screen(site.plant.address("a"))
    if trigger:
        stall_uplink(SCREEN, True)
        time.sleep(0.5)
        site.give_up(screen)
        time.sleep(0.4)
        stall_uplink(SCREEN, False)
    site.judge("a")
