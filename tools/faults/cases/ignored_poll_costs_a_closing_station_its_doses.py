"""A station sends one request at a time, and closes in order after each dose's answer. Its device has ignored
one poll, which the station sat out 2 s before the first dose.

The right result is that three equal doses all run. In the control that poll is answered.
"""

import time

from ..abandoning import SCREEN
from ..case import Expect, verdict
from ..modbus import Address, Station, read, usual_answer, write
from ..repeated_doses import RepeatedDoses

BUG, EXPECT = 4374, Expect.FAULT


def run(trigger: bool) -> None:
    site = RepeatedDoses()
    site.device.answer = lambda it: None if trigger and it.pdu == read(12) else usual_answer(it)

    def give(to: Address, dose: int) -> None:
        for number in range(3):
            station = Station(to, SCREEN)
            if number == 0:
                station.ask(read(12), 0.5)
                time.sleep(2)
            station.ask(write(dose), 0.5)
            station.sock.close()

    has_run = site.can_repeat(give, 3)
    verdict(not has_run, f"the doses that ran: {site.device.values()[1:]}")
