"""pymodbus repeats its doses at a `run_once` address, through a floating address whose connections are kept.
The holder is killed. In the control it is stopped by plan.

The right result is that the station can repeat its doses afterwards too.
"""

import time

from ..case import Expect, require, verdict
from ..modbus import Address
from ..repeated_doses import RepeatedDoses
from ..stale import holder
from ..stock_clients import Pymodbus

BUG, EXPECT = 4030, Expect.SOUND
FLOATING, TIMES = "10.9.0.50", 3


def run(trigger: bool) -> None:
    site = RepeatedDoses(f'floating_address = "{FLOATING}"', 'on_failover = "keep"')
    station = Pymodbus((FLOATING, 502))

    def give(_: Address, dose: int) -> None:
        for _time in range(TIMES):
            station.poll()
            station.write(dose)
            time.sleep(0.2)

    require(site.can_repeat(give, TIMES), "it could never repeat a dose")
    (site.plant.kill if trigger else site.plant.stop)(holder(site.plant, FLOATING))
    can_repeat = site.can_repeat(give, TIMES)
    verdict(not can_repeat, f"it repeats its doses after the move: {can_repeat}")
