"""A station's cable is cut for under 3 s. It gives up on a command, which its TCP delivers later.

The right result is that the command never runs.
"""

import time

from ..abandoning import SCREENS_CABLE, Abandoning
from ..case import Expect
from ..network import lose

BUG = 90
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    screen = site.screen(site.plant.address("a"))
    lose(*SCREENS_CABLE)
    site.give_up(screen)
    time.sleep(0 if trigger else 5)
    lose()
    site.judge("a")
