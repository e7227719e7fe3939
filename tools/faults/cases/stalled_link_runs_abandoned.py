"""A station's uplink keeps its frames for over a second, and then delivers them all. So every probe
is answered in the end, as by a station that dozes. The station has given up on a command meanwhile.

The right result is that the command never runs.
"""

import time

from ..abandoning import SCREEN, Abandoning
from ..case import Expect, shell

BUG = 275
EXPECT = Expect.SOUND


def shape(rate: str) -> None:
    """Also sends a datagram, which uses up the bucket or sets the queue going again."""
    shell(f"tc qdisc replace dev eth0 root handle 1: tbf {rate} limit 100000", SCREEN)
    shell("bash -c 'printf %050d 0 > /dev/udp/10.9.0.1/9'", SCREEN)


def run(trigger: bool) -> None:
    site = Abandoning()
    screen = site.screen(site.plant.address("a"))
    if trigger:
        shape("rate 8bit burst 100")
        time.sleep(0.5)
        site.give_up(screen)
        time.sleep(0.4)
        shape("rate 1gbit burst 100000")
    site.judge("a")
