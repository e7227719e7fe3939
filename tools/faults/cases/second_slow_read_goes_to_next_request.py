"""An RTU unit acknowledges each read of register 9 with exception 5, and answers 300 ms later. It is
deaf meanwhile. Once, a station repeats that read at once (the control doesn't). After 32 s it reads
register 9 again, and a screen reads register 20.

The right result is that the screen doesn't get the value of register 9.
"""

import threading
import time

from ..case import Expect, background, require, verdict, within
from ..modbus import read
from ..plant import Plant, cell, controller
from ..serial_line import Gateway, own_answer

BUG = 1309
EXPECT = Expect.SOUND
LATER = bytes([0x83, 5])


def run(trigger: bool) -> None:
    busy = threading.Event()

    def finish() -> None:
        time.sleep(0.3)
        busy.clear()
        gateway.say(own_answer(read(9)))

    def answer(pdu: bytes) -> bytes | None:
        if busy.is_set():
            return None
        if pdu != read(9):
            return own_answer(pdu)
        busy.set()
        background(finish)
        return LATER

    gateway = Gateway(answer)
    plant = Plant(cell(controllers=controller(settings='protocol = "rtu-over-tcp"'))).start_all()
    time.sleep(5)
    station, screen = plant.station(), plant.station()
    require(within(30, lambda: screen.ask(read(20), 2)), "the line serves no poll")
    require(station.ask(read(9)) == LATER, "no exception 5")
    if trigger:
        # The repeat is refused, and the first try's value may or may not count as its answer.
        require(station.ask(read(9), 2) in (None, own_answer(read(9))), "the repeat ran")
    for _ in range(32):
        time.sleep(1)
        screen.ask(read(20, 2), 1)
    require(plant.station().ask(read(9)) == LATER, "no second exception 5")
    got = screen.ask(read(20), 3)
    verdict(got == own_answer(read(9)), f"the read of register 20 got {got and got.hex(' ')}")
