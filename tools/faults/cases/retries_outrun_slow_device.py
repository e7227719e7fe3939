"""A station tries a command again under the same id, on the same connection, before the controller
has answered. The controller answers the first try, and is still busy with any other.

The right result is that the station gets that answer.
"""

import time
from threading import Semaphore

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, receive, usual_answer, write
from ..plant import DEVICE, PATIENCE, Plant, cell, controller

BUG = 344
EXPECT = Expect.SOUND
DOSE, ID = 7, 11


def run(trigger: bool) -> None:
    device, answers = Device(DEVICE), Semaphore(0)
    oven = controller(settings="timeout_ms = 30000")
    station = Plant(cell(controllers=oven), "deadline_ms = 5000").start_all().station()
    require(station.ask(read(), transaction=ID - 1), "a poll got no answer")

    def answer(request: Frame) -> bytes | None:
        if request.pdu == write(DOSE):
            answers.acquire()
        return usual_answer(request)

    device.answer = answer
    station.send(write(DOSE), ID)
    require(within(PATIENCE, lambda: DOSE in device.values()), "the command never arrived")
    time.sleep(0.5)
    if trigger:
        station.send(write(DOSE), ID)
    time.sleep(0.1)
    answers.release()
    try:
        reply = receive(station.sock).pdu
    except OSError:
        verdict(True, "the station gets no reply")
    verdict(reply != write(DOSE), f"the station gets {reply.hex()}")
