"""A gateway has two units. Unit 1 says nothing to a read of registers that it lacks, so the gateway
gives exception 11 for that after 300 ms. A screen keeps asking for those (control: for others),
polls unit 2, and now and then reads unit 1's real registers.

The right result is that those reads get no exception, as over a cable.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, usual_answer
from ..plant import DEVICE, Plant, cell, controller

BUG, EXPECT = 4043, Expect.SOUND
REAL, LACKING, NO_ANSWER = read(10, 4), read(1000, 4), bytes([0x83, 11])


def answer(request: Frame) -> bytes | None:
    if request.pdu != LACKING:
        return usual_answer(request)
    time.sleep(0.3)
    return NO_ANSWER


def run(trigger: bool) -> None:
    Device(DEVICE).answer = answer
    oven = controller(settings="gateway = true\ntimeout_ms = 10000")
    screen, answers = Plant(cell(controllers=oven)).start_all().station(), list[bytes | None]()
    for _ in range(5):
        for _ in range(3):
            screen.ask(LACKING if trigger else read(20, 4))
            require(screen.ask(REAL, unit=2), "unit 2 gave no answer")
        answers.append(screen.ask(REAL))
    verdict(NO_ANSWER in answers, f"{answers.count(NO_ANSWER)} of 5 sound reads got exception 11")
