"""A Linux station has a receive buffer of 4 kB, and sends long writes faster than its link of 256 kbit/s carries them.
It fills each of its segments, with 1,448 bytes. The node's own segments are smaller, by that window. (Control: it has
the usual buffer.)

The right result is that no write runs which came after its station had given it up.
"""

import time

from ..abandoning import SCREEN
from ..case import Expect, shell
from ..send_buffers import Backlogged, long_write

BUG, EXPECT = 4395, Expect.SOUND


def run(trigger: bool) -> None:
    site = Backlogged("256kbit")
    if trigger:
        shell("echo 4096 4096 4096 > /proc/sys/net/ipv4/tcp_rmem", SCREEN)
    station = site.pipeline()
    for value in range(800):
        site.send(station, long_write(value))
        time.sleep(0.0055)
    time.sleep(3)
    site.judge_ages()
