"""For 4 s nothing reaches a station. Halfway through it sends a write that gets no answer, and then
another, which its TCP holds back.

The right result is that the second command never runs.
"""

import time

from ..abandoning import SCREEN_ADDRESS, Abandoning
from ..case import Expect
from ..modbus import write
from ..network import lose

BUG = 147
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    screen = site.screen(site.plant.address("a"))
    time.sleep(0.1)
    lose(f"ip daddr {SCREEN_ADDRESS}")
    time.sleep(2 if trigger else 0)
    screen.ask(write(50, register=1), wait=0.8)
    site.give_up(screen)
    time.sleep(0.5 if trigger else 4)
    lose()
    site.judge("a")
