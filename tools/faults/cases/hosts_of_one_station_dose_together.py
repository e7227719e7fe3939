"""Two hosts of one `[[station]]` give the same dose at a `run_once` address, ten times at the same moments.
(Control: one after the other.)

The right result is that all run.
"""

from concurrent.futures import ThreadPoolExecutor

from ..abandoning import SCREEN, SCREEN_ADDRESS
from ..case import Expect, require, shell, verdict
from ..modbus import Address, Station, write
from ..repeated_doses import RepeatedDoses

BUG, EXPECT = 4038, Expect.SOUND
SECOND, TIMES = "10.9.0.22", 10
STATION = '[[station]]\nname = "scada"\nhosts = ["10.9.0.0/24"]\nwrite = ["paint/*"]\n'


def run(trigger: bool) -> None:
    site = RepeatedDoses(STATION)
    shell(f"ip addr add {SECOND}/24 dev eth0", SCREEN)
    require("scada" in {it["station_name"] for it in site.plant.log()}, "they are not one station")

    def give(to: Address, dose: int) -> None:
        stations = [Station(to, SCREEN, host) for host in (SCREEN_ADDRESS, SECOND)]
        with ThreadPoolExecutor(1 + trigger) as pool:
            for _ in range(TIMES):
                list(pool.map(lambda it: it.ask(write(dose), 0.5), stations))

    have_run = site.can_repeat(give, 2 * TIMES)
    verdict(not have_run, f"all doses ran: {have_run}")
