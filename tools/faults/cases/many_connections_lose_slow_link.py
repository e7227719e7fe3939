"""A station has 40 idle connections over a link of 19,200 bit/s, and then writes on each in turn.
(Control: the plant file lists it in `unprobed_hosts`.)

The right result is that every write is confirmed.
"""

import time

from ..abandoning import Abandoning
from ..case import Expect, verdict
from ..modbus import Station, write
from ..plant import PORT
from ..wireless import plug_slow

BUG, EXPECT = 2282, Expect.FAULT


def run(trigger: bool) -> None:
    site = Abandoning(top="" if trigger else 'unprobed_hosts = ["10.9.0.22"]')
    plug_slow("panel", "10.9.0.22/24", 19_200, 0.02)
    try:
        panels = [Station((site.plant.address("a"), PORT), "panel") for _ in range(40)]
    except TimeoutError:
        verdict(True, "the link was full before the last connection was made")
    time.sleep(3)
    lost = next((n for n, it in enumerate(panels, 1) if not it.ask(write(n), wait=3)), None)
    verdict(lost, f"the first write to be lost was {lost}")
