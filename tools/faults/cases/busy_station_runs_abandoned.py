"""A station whose TCP has no SACK polls every 20 ms from its connect on. Its cable is cut for a
moment, and it gives up on a command, which its TCP delivers later.

The right result is that the command never runs.
"""

import time

from ..abandoning import SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, require, shell
from ..modbus import read
from ..network import lose

BUG = 317
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    shell(f"echo {int(not trigger)} > /proc/sys/net/ipv4/tcp_sack", SCREEN)
    screen = site.screen(site.plant.address("a"))
    for _ in range(50):
        time.sleep(0.02)
        require(screen.ask(read()), "a poll got no answer")
    lose(*SCREENS_CABLE)
    site.give_up(screen)
    time.sleep(0.3)
    lose()
    site.judge("a")
