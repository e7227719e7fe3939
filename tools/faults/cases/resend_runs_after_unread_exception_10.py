"""A station with counted ids sends a write into a cut, and gives it up. The write arrives late and
gets exception 10, which lies unread. After a pause the station resends the frame, and reads.

The right result is that the write doesn't run if the station has read exception 10.
"""

import itertools
import select
import time

from ..abandoning import SCREENS_CABLE, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import read, write
from ..network import lose

BUG, EXPECT = 1807, Expect.SOUND
EXCEPTION_10 = b"\x86\x0a"


def run(trigger: bool) -> None:
    site, values = Abandoning('on_drop = "exception"\ntimeout_ms = 200'), itertools.count(100)

    def runs_though_refused() -> bool:
        screen, value = site.screen(site.plant.address("a")), next(values)
        with screen.sock:
            if not all(screen.ask(read(), 1) for _ in range(30)):
                return False
            time.sleep(1)
            if not trigger:
                return screen.ask(write(value)) == EXCEPTION_10 and has_run(value)
            lose(SCREENS_CABLE[0])
            require(not screen.ask(write(value), 0.45), "a write passed the cut")
            lose()
            select.select([screen.sock], [], [], 2)
            time.sleep(0.7)
            reply = screen.ask(write(value), 1, screen.transaction)
            return reply == EXCEPTION_10 and has_run(value)

    def has_run(value: int) -> bool:
        return within(1, lambda: value in site.device.values())

    # A stall of this machine can spoil a try.
    is_faulty = within(30 if trigger else 0, runs_though_refused)
    verdict(is_faulty, f"ran despite exception 10: {is_faulty}, of {site.device.values()}")
