"""With no fault, a server opens many connections, and then writes on each in turn and closes it.

The right result is that the node blames no write on a cut.
"""

import time

from ..abandoning import SCREEN, Abandoning
from ..case import Expect, take_priority
from ..modbus import Station, write
from ..plant import PORT

BUG = 295
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    take_priority()
    site = Abandoning()
    to = (site.plant.address("a"), PORT)

    def count_lost() -> int:
        stations = [Station(to, SCREEN) for _ in range(40)]
        time.sleep(0.3)
        lost = 0
        for station in stations:
            lost += not station.ask(write(1), wait=1)
            if trigger:
                station.sock.close()
            time.sleep(0.02)
        return lost

    site.judge_rounds(count_lost, 3)
