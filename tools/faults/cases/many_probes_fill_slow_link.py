"""A station has twelve idle connections over a link of 19,200 bit/s.

The right result is that the node's probes leave a quarter of the link free, and that each connection
takes a write once the plant file states a timeout with fifteen round trips in it, as the manual says.
"""

import time
from functools import partial

from ..abandoning import Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import Station, write
from ..plant import PORT
from ..wireless import plug_slow

BUG = 2003
EXPECT = Expect.SOUND
SPEED = 19_200


def run(trigger: bool) -> None:
    site = Abandoning()
    sizes = plug_slow("panel", "10.9.0.22/24", SPEED, 0.02)
    panels = [
        Station((site.plant.address("a"), PORT), "panel") for _ in range(12 if trigger else 1)
    ]
    time.sleep(1)
    start, first = time.monotonic(), len(sizes)
    time.sleep(3)
    share = 8 * sum(sizes[first:]) / (time.monotonic() - start) / SPEED
    require(site.plant.edit("deadline_ms", "station_timeout_ms = 1700\ndeadline_ms"), "init failed")
    site.plant.reload()
    is_served = share < 0.75 and all(within(20, partial(it.ask, write(1))) for it in panels)
    verdict(not is_served, f"the probes took {share:.0%} of the link")
