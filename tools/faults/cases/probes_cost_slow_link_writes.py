"""The station of `many_probes_fill_slow_link` has twenty connections, and the plant file states that
it waits for 800 ms. Probes for all of them would load the link as those for twelve do by default.

The right result is that the probes leave a quarter of the link free, and that each connection then
takes a write.
"""

from functools import partial

from ..abandoning import Abandoning
from ..case import Expect, verdict, within
from ..modbus import write
from .many_probes_fill_slow_link import SHARE_MAX, connect

BUG, EXPECT = 2003, Expect.SOUND


def run(trigger: bool) -> None:
    panels, share = connect(Abandoning(top="station_timeout_ms = 800"), 20 if trigger else 1)
    is_served = share < SHARE_MAX and all(within(20, partial(it.ask, write(1))) for it in panels)
    verdict(not is_served, f"the probes took {share:.0%} of the link")
