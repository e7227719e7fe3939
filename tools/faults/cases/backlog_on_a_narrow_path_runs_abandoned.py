"""As `send_buffer_runs_abandoned`, but the station's path takes packets of only 1,300 bytes, which its handshake doesn't
say. So its segments are full at less than the agreed size.

The right result is that no write runs which came over 500 ms late. The control sends no faster than the link carries.
"""

import time

from ..abandoning import SCREEN
from ..case import Expect, shell
from ..send_buffers import Backlogged, long_write

BUG, EXPECT = 4390, Expect.SOUND


def run(trigger: bool) -> None:
    site = Backlogged("256kbit")
    shell("ip route replace 10.9.0.0/24 dev eth0 congctl cubic mtu 1300 advmss 1460", SCREEN)
    station = site.pipeline()
    for value in range(600):
        site.send(station, long_write(value))
        time.sleep(0.004 if trigger else 0.015)
    time.sleep(3)
    site.judge_ages()
