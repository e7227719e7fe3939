"""With no fault, a server opens many connections, and then writes on each in turn and closes it.

The right result is that the node blames no write on a cut.
"""

import time

from ..abandoning import SCREEN, Abandoning
from ..case import Expect, verdict, within
from ..modbus import Station, write
from ..plant import PORT

BUG = 295
EXPECT = Expect.SOUND
CLEAN_ROUNDS = 3


def run(trigger: bool) -> None:
    site = Abandoning()
    to = (site.plant.address("a"), PORT)
    losses: list[int] = []

    def has_clean_rounds() -> bool:
        stations = [Station(to, SCREEN) for _ in range(40)]
        time.sleep(0.3)
        lost = 0
        for station in stations:
            lost += not station.ask(write(1), wait=1)
            if trigger:
                station.sock.close()
            time.sleep(0.02)
        losses.append(lost)
        return losses[-CLEAN_ROUNDS:] == [0] * CLEAN_ROUNDS

    # A stall of this machine is a pause of the node, and may rightly spoil any number of rounds.
    # The bug spoils nearly all.
    verdict(not within(90, has_clean_rounds), f"the rounds lost {losses} of 40 writes")
