"""A screen polls unit 1 of an RTU gateway (control: it is off). A station that has written to unit 2
polls that now and then, and one of its replies is lost.

The right result is that the station's next poll is answered.
"""

import time

from ..case import Expect, background, require, verdict, within
from ..modbus import read, write
from ..plant import PATIENCE, Plant, cell, controller
from ..serial_line import Gateway, own_answer

BUG, EXPECT = 1821, Expect.SOUND
REGISTER = 40


def run(trigger: bool) -> None:
    to_lose: list[bytes] = []

    def answer(pdu: bytes) -> bytes | None:
        if pdu in to_lose:
            to_lose.clear()
            return None
        return own_answer(pdu)

    def screen() -> None:
        station = plant.station()
        for _ in range(1000):
            if not station.ask(read(5, 10), 2):
                station = plant.station()
            time.sleep(0.1)

    Gateway(answer)
    plant = Plant(cell(controllers=controller(settings='protocol = "rtu-over-tcp"'))).start_all()
    if trigger:
        background(screen)
    station, poll = plant.station(), read(REGISTER, 4)
    require(within(PATIENCE, lambda: station.ask(write(1, REGISTER), 2, unit=2)), "no write passed")
    require(within(PATIENCE, lambda: station.ask(poll, 2, unit=2)), "no poll passed")
    to_lose.append(poll)
    require(within(PATIENCE, lambda: not station.ask(poll, 2, unit=2)), "no reply was lost")
    lost = 0
    # The gate leaves a unit alone that nobody has asked for a second.
    time.sleep(3)
    while lost < 4 and not station.ask(poll, 3, unit=2):
        lost += 1
        time.sleep(3)
    verdict(lost > 1, f"one lost reply cost {lost} more polls")
