"""Stock pymodbus polls steadily by UDP, and gives one dose three times at a `run_once` address of a healthy
cell. (Control: by TCP.)

The right result is that all run. But a station that has lost each answer, and retries, sends the same datagrams.
"""

import time

from ..case import Expect, verdict
from ..modbus import Address
from ..repeated_doses import RepeatedDoses
from ..stock_clients import Pymodbus

BUG = 4038
EXPECT = Expect.FAULT
TIMES = 3


def run(trigger: bool) -> None:
    site = RepeatedDoses("udp_stations = true")

    def give(to: Address, dose: int) -> None:
        station = Pymodbus(to, is_udp=trigger)
        for _ in range(TIMES):
            for _ in range(15):
                station.poll()
                time.sleep(0.05)
            station.write(dose)

    can_repeat = site.can_repeat(give, TIMES)
    verdict(not can_repeat, f"all doses ran: {can_repeat}")
