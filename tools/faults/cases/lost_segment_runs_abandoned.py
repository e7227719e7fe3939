"""For a second, only the segments that carry a command are lost. Its station gives up on it, and
keeps the connection open.

The right result is that the command never runs.
"""

import time

from ..abandoning import COMMANDS, OLD, Abandoning
from ..case import Expect, require
from ..modbus import write
from ..network import lose

BUG = 90
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    screen = site.screen(site.plant.address("a"))
    if trigger:
        lose(COMMANDS)
        require(not screen.ask(write(OLD), wait=0.3), "a write passed the cut")
    time.sleep(0.7)
    lose()
    site.judge("a")
