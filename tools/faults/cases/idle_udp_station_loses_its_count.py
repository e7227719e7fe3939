"""Stock pymodbus keeps one UDP socket, and has counted 40 ids. After a rest of 12 s it gives a command. The network
loses the confirmation, so it resends the command under the same id.

The right result is that the command runs once. In the control it doesn't rest.
"""

import time

from ..abandoning import SCREENS_CABLE, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import write
from ..network import lose
from ..plant import PORT
from ..stock_clients import Pymodbus

BUG, EXPECT = 4031, Expect.SOUND
COMMAND = 77


def run(trigger: bool) -> None:
    site = Abandoning("udp_stations = true")
    require(site.plant.takes(write(1, 5)), "no write was taken")
    station = Pymodbus((site.plant.address("a"), PORT), is_udp=True, retries=3)
    require(within(20, lambda: all(station.poll() for _ in range(40))), "polls got no answer")
    time.sleep(12 * trigger)
    lose(f"{SCREENS_CABLE[1]} udp sport {PORT} quota until 60 bytes")
    station.write(COMMAND)
    runs = require(site.device.values().count(COMMAND), "the command never ran")
    verdict(runs > 1, f"the command ran {runs} times")
