"""One thread of a Linux station writes to two connections in turn, faster than its link of 128 kbit/s carries. Its
backlog then passes for a healthy pipeline. (Control: it sends no faster than the link carries.)

The right result is that no write runs which came after its station had given it up.
"""

import time

from ..case import Expect
from ..modbus import write
from ..send_buffers import Backlogged

BUG, EXPECT = 4396, Expect.FAULT


def run(trigger: bool) -> None:
    site, per_second = Backlogged("128kbit"), 1500 if trigger else 30
    stations, began = [site.pipeline() for _ in range(2)], time.monotonic()
    for count in range(per_second * 5):
        time.sleep(max(0, began + count / per_second - time.monotonic()))
        site.send(stations[count % len(stations)], write(count + 2))
    time.sleep(6)
    site.judge_ages()
