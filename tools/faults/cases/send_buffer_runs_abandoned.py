"""A station on a link of 256 kbit/s sends long writes twice as fast as that carries them, and gives each up after
500 ms. Its TCP keeps few packets on the link, so probes are answered promptly, and the rest waits unsent.

The right result is that no write runs which came later. The control sends no faster than the link carries.
"""

import time

from ..case import Expect
from ..send_buffers import Backlogged, long_write

BUG, EXPECT = 4015, Expect.SOUND


def run(trigger: bool) -> None:
    site = Backlogged("256kbit")
    station = site.pipeline()
    for value in range(600):
        site.send(station, long_write(value))
        time.sleep(0.004 if trigger else 0.015)
    time.sleep(3)
    site.judge_ages()
