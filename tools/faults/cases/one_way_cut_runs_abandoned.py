"""For over 4 s nothing reaches a station, which keeps repeating a write that gets no answer. Its TCP
holds back the next command, and it gives up on that.

The right result is that the second command never runs.
"""

import time

from ..abandoning import SCREEN_ADDRESS, Abandoning
from ..case import Expect
from ..modbus import usual_answer, write
from ..network import lose

BUG = 32
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    site.device.answer = lambda request: usual_answer(request) if request.unit == 1 else None
    screen = site.screen(site.plant.address("a"))
    time.sleep(0.3)
    lose(f"ip daddr {SCREEN_ADDRESS}")
    screen.ask(write(50, register=1), wait=1, unit=9 if trigger else 1)
    site.give_up(screen)
    time.sleep(3.2)
    lose()
    site.judge("a")
