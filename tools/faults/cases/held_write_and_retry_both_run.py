"""A station's packets are lost from the end of its handshake on. It sends a command, and gives up after
1.4 s. The cut heals, its TCP delivers the command, and it sends the same frame on a new connection.

The right result is that the command runs once.
"""

import time

from ..abandoning import OLD, SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import Station, write
from ..network import lose
from ..plant import PORT

BUG = 1262
EXPECT = Expect.SOUND
IS_LONG = True


def run(trigger: bool) -> None:
    site = Abandoning()
    node = (site.plant.address("a"), PORT)
    runs: list[int] = []

    def runs_twice() -> bool:
        value = OLD + len(runs)
        if trigger:
            lose(f"{SCREENS_CABLE[0]} tcp flags & syn == 0")
        screen = Station(node, SCREEN)
        is_confirmed = screen.ask(write(value), wait=1.4)
        screen.sock.close()
        lose()
        if not is_confirmed:
            within(2, lambda: value in site.device.values())
            # Two frames within 100 ms would be bug 91.
            time.sleep(0.5)
            screen = Station(node, SCREEN)
            screen.ask(write(value), wait=1.4)
            screen.sock.close()
        runs.append(site.device.values().count(value))
        return runs[-1] > 1

    # A stall of this machine can lengthen the cut, until the node notices it.
    within(60 if trigger else 3, runs_twice)
    require(any(runs), "no command ran")
    verdict(max(runs) > 1, f"the commands ran {runs} times")
