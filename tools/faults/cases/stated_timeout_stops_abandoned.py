"""A station waits for only 150 ms, and `station_timeout_ms` says so. One packet with its command is
lost, it gives up, and its TCP repeats the command. (Control: it waits for longer, and says so.)

The right result is that the command doesn't run, and that in the control it does.
"""

import time
from functools import partial

from ..abandoning import COMMANDS, OLD, SCREEN, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import Station, write
from ..network import lose
from ..plant import PORT

BUG, EXPECT = 90, Expect.SOUND


def run(trigger: bool) -> None:
    timeout_ms = 150 if trigger else 3000
    site = Abandoning(f"station_timeout_ms = {timeout_ms}")
    for value in range(OLD, OLD + 10):
        screen = Station((site.plant.address("a"), PORT), SCREEN)
        require(within(20, partial(screen.ask, write(1), 2)), "no write was taken")
        # The kernel ends this cut by itself, so a slow machine can't lengthen it.
        lose(f"{COMMANDS} limit rate 1/hour burst 1 packets")
        screen.ask(write(value), timeout_ms / 1000)
        time.sleep(0.5)
        screen.sock.close()
        lose()
    ran = [it for it in site.device.values() if it >= OLD]
    verdict(len(ran) != (0 if trigger else 10), f"{len(ran)} of 10 repeated commands ran")
