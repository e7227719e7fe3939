"""A station runs a drive, which stops when the connection that wrote to it ends. Another station sends
the loop-back test 8/0, which the drive reads whole and refuses with exception 1 (control: it answers).

The right result is that the drive runs on, as directly and under 0.5.0.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, Plant

BUG = 1349
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    def answer(it: Frame) -> bytes | None:
        return bytes([0x88, 1]) if it.pdu[0] == 8 and trigger else usual_answer(it)

    drive = Device(DEVICE)
    drive.answer = answer
    plant = Plant().start_all()
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    station, screen = plant.station(), plant.station()
    require(within(30, lambda: station.ask(write(1), 2)), "no write passed")
    wrote_on = drive.receipts[-1].connection
    for value in range(2, 12):
        if value == 5:
            require(screen.ask(bytes([8, 0, 0, 1, 2])), "the test got no answer")
        require(station.ask(write(value)), "a write failed")
        time.sleep(0.1)
    verdict(wrote_on.fileno() < 0, f"the drive's connection ended: {wrote_on.fileno() < 0}")
