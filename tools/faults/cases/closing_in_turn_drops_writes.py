"""With no fault, a server opens many connections, and then writes on each in turn and closes it.

The right result is that the node blames no write on a cut.
"""

import time

from ..abandoning import SCREEN, Abandoning
from ..case import Expect, verdict
from ..modbus import Station, write
from ..plant import PORT

BUG = 295
EXPECT = Expect.SOUND
ROUNDS = 6


def run(trigger: bool) -> None:
    site = Abandoning()
    to, spoilt = (site.plant.address("a"), PORT), 0
    for _ in range(ROUNDS):
        stations = [Station(to, SCREEN) for _ in range(40)]
        time.sleep(0.3)
        lost = 0
        for station in stations:
            lost += not station.ask(write(1), wait=1)
            if trigger:
                station.sock.close()
            time.sleep(0.02)
        spoilt += lost > 0
    # A stall of this machine is a pause of the node, and may rightly spoil a round.
    verdict(spoilt > 1, f"{spoilt} of {ROUNDS} rounds lost a write")
