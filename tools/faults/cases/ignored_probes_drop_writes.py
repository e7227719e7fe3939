"""With no fault, a station's machine never gets the node's probes. It writes twice a second.

The right result is that every write is confirmed.
"""

import time

from ..abandoning import SCREENS_CABLE, Abandoning
from ..case import Expect, verdict
from ..modbus import write
from ..network import lose

BUG = 296
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    if trigger:
        # Two headers and one byte.
        lose(f"{SCREENS_CABLE[1]} ip protocol tcp ip length 41")
    screen, lost = site.screen(site.plant.address("a")), 0
    for _ in range(4):
        time.sleep(0.5)
        lost += not screen.ask(write(2), wait=3)
    verdict(lost, f"{lost} of 4 writes were lost")
