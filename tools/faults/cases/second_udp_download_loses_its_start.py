"""A script of stock pymodbus writes 20 setpoints and a Start by UDP, and ends. It runs again 12 s later, with other
setpoints.

The right result is that the second Start runs too. In the control the script has 10 setpoints.
"""

import time

from ..abandoning import Abandoning
from ..case import Expect, require, verdict
from ..modbus import write
from ..plant import PORT
from ..stock_clients import Pymodbus

BUG, EXPECT = 4037, Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning("udp_stations = true")
    require(site.plant.takes(write(0, 200)), "no write was taken")

    def download(lot: int, start: int) -> bool:
        station = Pymodbus((site.plant.address("a"), PORT), is_udp=True)
        has_setpoints = all(station.write(lot, it) for it in range(20 if trigger else 10))
        return has_setpoints and station.write(start, 100)

    # A stall of this machine can spoil a round.
    for start in range(1000, 1005):
        if download(start - 900, start):
            time.sleep(12)
            if download(start - 800, start):
                verdict(False, f"the Start ran {site.device.values().count(start)} times")
    verdict(True, "no second Start was confirmed")
