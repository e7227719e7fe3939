"""A station has twelve idle connections over a link of 19,200 bit/s.

The right result is that the node's probes leave a quarter of the link free.
"""

import time

from ..abandoning import Abandoning
from ..case import Expect, verdict
from ..modbus import Station
from ..plant import PORT
from ..wireless import plug_slow

BUG = 2003
EXPECT = Expect.SOUND
SPEED = 19_200
SHARE_MAX = 0.75


def run(trigger: bool) -> None:
    _, share = connect(Abandoning(), 12 if trigger else 1)
    verdict(share >= SHARE_MAX, f"the probes took {share:.0%} of the link")


def connect(site: Abandoning, count: int) -> tuple[list[Station], float]:
    """So many idle connections, and the share of the link that their probes take."""
    sizes = plug_slow("panel", "10.9.0.22/24", SPEED, 0.02)
    panels = [Station((site.plant.address("a"), PORT), "panel") for _ in range(count)]
    time.sleep(1)
    start, first = time.monotonic(), len(sizes)
    time.sleep(3)
    return panels, 8 * sum(sizes[first:]) / (time.monotonic() - start) / SPEED
