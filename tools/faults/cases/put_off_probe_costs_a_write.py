"""A screen polls unit 1 of an RTU gateway. Unit 2 takes longer than the deadline to answer a read,
and one of its replies is lost (control: none is). Some seconds later, a station writes to it.

The right result is that the write runs.
"""

import time

from ..case import Expect, background, require, verdict, within
from ..modbus import read, write
from ..plant import PATIENCE, Plant, cell, controller
from ..serial_line import Gateway, own_answer

BUG, EXPECT = 1821, Expect.FAULT
REGISTER, SCREEN = 40, read(5, 10)


def run(trigger: bool) -> None:
    to_lose: list[bytes] = []
    is_slow = False

    def answer(pdu: bytes) -> bytes | None:
        if pdu in to_lose:
            to_lose.clear()
            return None
        if is_slow and pdu[0] in (3, 4) and pdu != SCREEN:
            time.sleep(1.5)
        return own_answer(pdu)

    def screen() -> None:
        station = plant.station()
        for _ in range(1000):
            if not station.ask(SCREEN, 5):
                station = plant.station()
            time.sleep(0.1)

    gateway = Gateway(answer)
    settings = 'protocol = "rtu-over-tcp"\ntimeout_ms = 2500'
    plant = Plant(cell(controllers=controller(settings=settings))).start_all()
    background(screen)
    station, poll = plant.station(), read(REGISTER, 4)
    require(within(PATIENCE, lambda: station.ask(write(1, REGISTER), 4, unit=2)), "no write passed")
    require(within(PATIENCE, lambda: station.ask(poll, 4, unit=2)), "no poll passed")
    is_slow = True
    for value in range(2, 5):
        to_lose.extend([poll] * trigger)
        station.ask(poll, 4, unit=2)
        time.sleep(4)
        command = write(value, REGISTER)
        station.ask(command, 4, unit=2)
        if not any(command in frame for frame in gateway.frames):
            verdict(True, "the write never ran")
    verdict(False, "each write ran")
