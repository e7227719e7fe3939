"""With no fault, a station's machine never gets the node's probes. It writes twice a second.

The right result is that every write is confirmed.
"""

import time

from ..abandoning import SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, shell, verdict, within
from ..modbus import Station, write
from ..network import lose
from ..plant import PORT

BUG = 296
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    if trigger:
        # Two headers and one byte.
        lose(f"{SCREENS_CABLE[1]} ip protocol tcp ip length 41")
    losses: list[int] = []

    def loses_nothing() -> bool:
        # The bug takes only a machine's first writes, so each round comes from a new address.
        source = f"10.9.0.{100 + len(losses)}"
        shell(f"ip address add {source}/24 dev eth0", SCREEN)
        screen, lost = Station((site.plant.address("a"), PORT), SCREEN, source), 0
        for _ in range(5):
            lost += not screen.ask(write(2), wait=3)
            time.sleep(0.5)
        screen.sock.close()
        losses.append(lost)
        return lost == 0

    # A stall of this machine is a pause of the node, and may rightly spoil any number of rounds.
    verdict(not within(90, loses_nothing), f"the rounds lost {losses} of 5 writes")
