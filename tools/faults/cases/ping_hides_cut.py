"""A firewall cuts the Modbus port off from a station with a small stack for 5 s, and passes the rest.

The right result is that the command which it gave up on never runs.
"""

import time

from ..abandoning import SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, shell
from ..network import lose
from ..plant import PORT

BUG = 32
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    for option in ["timestamps", "sack", "window_scaling"] if trigger else []:
        shell(f"sysctl -w net.ipv4.tcp_{option}=0", SCREEN)
    screen = site.screen(site.plant.address("a"))
    lose(f"{SCREENS_CABLE[0]} tcp dport {PORT}", f"{SCREENS_CABLE[1]} tcp sport {PORT}")
    site.give_up(screen)
    time.sleep(5)
    lose()
    site.judge("a")
