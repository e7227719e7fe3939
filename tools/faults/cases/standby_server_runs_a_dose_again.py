"""Two servers are one `[[station]]`, and one stands by for the other. The first sends a dose to a `run_once`
address, and gets no answer. The standby then retries it. (Control: the first server does.)

The right result is one run. But two servers that each mean a dose of their own send the same packets.
"""

from ..abandoning import SCREEN, SCREEN_ADDRESS
from ..case import Expect, shell, verdict
from ..modbus import Station, usual_answer, write
from ..repeated_doses import RepeatedDoses
from .hosts_of_one_station_dose_together import SECOND, STATION

BUG = 4038
EXPECT = Expect.FAULT


def run(trigger: bool) -> None:
    site = RepeatedDoses(f"timeout_ms = 300\n{STATION}")
    shell(f"ip addr add {SECOND}/24 dev eth0", SCREEN)

    def stage(dose: int) -> bool:
        site.device.answer = lambda it: None if it.pdu == write(dose) else usual_answer(it)
        Station(site.address, SCREEN, SCREEN_ADDRESS).ask(write(dose), 1)
        site.device.answer = usual_answer
        if site.runs(dose) != 1 or not site.plant.takes(write(2, 5), site.node):
            return False
        Station(site.address, SCREEN, SECOND if trigger else SCREEN_ADDRESS).ask(write(dose), 3)
        last = [it for it in site.plant.log() if it["values"] == [dose]][-1]
        return site.runs(dose) > 1 or last.get("reason") == "duplicate"

    runs = site.count_runs(stage)
    verdict(runs > 1, f"the dose ran {runs} times")
