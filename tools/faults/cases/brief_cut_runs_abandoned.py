"""A station's cable is cut for an instant, as it sends a command. It gives up on that after 100 ms,
and another station's newer command is confirmed. Its TCP then repeats the old one.

The right result is that the old command doesn't run after the newer one. That takes a true
`station_timeout_ms`, which this plant lacks.
"""

import time

from ..abandoning import COMMANDS, NEW, OLD, Abandoning
from ..case import Expect, verdict, within
from ..modbus import write
from ..network import lose

BUG = 90
EXPECT = Expect.FAULT


def run(trigger: bool) -> None:
    site = Abandoning()
    other = site.plant.station("a")

    def is_undone() -> bool:
        screen = site.screen(site.plant.address("a"))
        first = len(site.device.values())
        if trigger:
            # The kernel ends this cut by itself, so a slow machine can't lengthen it.
            lose(f"{COMMANDS} limit rate 1/hour burst 1 packets")
        has_given_up = not screen.ask(write(OLD), wait=0.1)
        is_confirmed = other.ask(write(NEW), wait=2)
        time.sleep(0.5)
        screen.sock.close()
        lose()
        return bool(has_given_up and is_confirmed) and site.device.values()[first:] == [NEW, OLD]

    # A stall of this machine can spoil a try, but can't make one show the fault.
    verdict(
        within(60 if trigger else 3, is_undone), f"the controller received {site.device.values()}"
    )
