"""A cut begins just after a station has got its SYN-ACK, and loses the rest of the handshake with
its first write. The station gives up after 500 ms, and keeps the connection. (Control: the cut
begins a second later.)

The right result is that the write never runs.
"""

import time

from ..abandoning import OLD, SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, require, take_priority
from ..modbus import Station, write
from ..network import lose
from ..plant import PORT

BUG, EXPECT = 2283, Expect.SOUND
ALL_BUT_SYN = f"{SCREENS_CABLE[0]} tcp flags & syn == 0"


def run(trigger: bool) -> None:
    take_priority()
    site = Abandoning()
    if trigger:
        lose(ALL_BUT_SYN)
    screen = Station((site.plant.address("a"), PORT), SCREEN)
    if not trigger:
        time.sleep(1)
        lose(ALL_BUT_SYN)
    require(not screen.ask(write(OLD), wait=0.5), "a write passed the cut")
    lose()
    site.judge("a")
