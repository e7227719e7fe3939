"""With no fault, a station's machine never gets the node's probes, and the plant file doesn't list it in
`unprobed_hosts`. It writes twice a second.

The right result is that it comes to have five writes in a row confirmed. In the control it gets the probes.
"""

import time

from ..abandoning import SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, verdict, within
from ..modbus import Station, write
from ..network import lose
from ..plant import PORT

BUG, EXPECT = 4340, Expect.FAULT


def run(trigger: bool) -> None:
    site = Abandoning()
    if trigger:
        # Two headers and one byte.
        lose(f"{SCREENS_CABLE[1]} ip protocol tcp ip length 41")

    def are_confirmed() -> bool:
        screen, answers = Station((site.plant.address("a"), PORT), SCREEN), []
        with screen.sock:
            for _ in range(5):
                answers.append(screen.ask(write(2), wait=1.5))
                time.sleep(0.5)
        return all(answers)

    is_served = within(10, are_confirmed)
    verdict(not is_served, f"five writes in a row are confirmed: {is_served}")
