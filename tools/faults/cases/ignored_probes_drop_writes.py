"""With no fault, a station's machine never gets the node's probes, and the plant file says so. It
writes twice a second.

The right result is that every write is confirmed.
"""

import time

from ..abandoning import SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, shell
from ..modbus import Station, write
from ..network import lose
from ..plant import PORT

BUG = 296
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning(top='unprobed_hosts = ["10.9.0.64/26", "10.9.0.128/25"]')
    if trigger:
        # Two headers and one byte.
        lose(f"{SCREENS_CABLE[1]} ip protocol tcp ip length 41")
    sources = (f"10.9.0.{number}" for number in range(100, 255))

    def count_lost() -> int:
        # The bug takes only a machine's first writes, so each round comes from a new address.
        source = next(sources)
        shell(f"ip address add {source}/24 dev eth0", SCREEN)
        screen, lost = Station((site.plant.address("a"), PORT), SCREEN, source), 0
        for _ in range(5):
            lost += not screen.ask(write(2), wait=3)
            time.sleep(0.5)
        screen.sock.close()
        return lost

    site.judge_rounds(count_lost)
