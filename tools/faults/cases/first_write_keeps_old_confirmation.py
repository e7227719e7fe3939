"""A station always sends transaction id 1, and opens its connection with "set 100". Its cable is cut
as the controller carries that out. It gives up, and sends "set 200".

The right result is that it takes no confirmation for that of "set 200", unless that has run.
"""

import time

from ..abandoning import SCREEN, Abandoning
from ..case import Expect, take_priority
from ..modbus import Station
from ..plant import PORT

BUG = 408
EXPECT = Expect.SOUND
HOLDS_WHEN_CROWDED = True


def run(trigger: bool) -> None:
    take_priority()
    site = Abandoning()
    screen = Station((site.plant.address("a"), PORT), SCREEN)
    time.sleep(1)
    site.judge_two_writes(screen, 1, trigger)
