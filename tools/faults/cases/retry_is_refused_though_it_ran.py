"""With `on_drop = "exception"`, a station tries a slow command again on the same connection, and the
gate drops that try.

The right result is that the station gets no exception 10, since the command has run.
"""

import time
from threading import Event

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, receive, usual_answer, write
from ..plant import DEVICE, PATIENCE, Plant, cell, controller

BUG = 345
EXPECT = Expect.SOUND
DOSE, ID = 7, 11


def run(trigger: bool) -> None:
    device, may_answer = Device(DEVICE), Event()
    oven = controller(settings='timeout_ms = 10000\nmax_in_flight = 1\non_drop = "exception"')
    station = Plant(cell(controllers=oven)).start_all().station()
    require(station.ask(read(), transaction=ID - 1), "a poll got no answer")

    def answer(request: Frame) -> bytes | None:
        may_answer.wait()
        return usual_answer(request)

    device.answer = answer
    station.send(write(DOSE), ID)
    require(within(PATIENCE, lambda: DOSE in device.values()), "the command never arrived")
    time.sleep(0.3)
    if trigger:
        station.send(write(DOSE), ID)
    time.sleep(1)
    may_answer.set()
    try:
        reply = receive(station.sock).pdu
    except OSError:
        verdict(False, "the station gets no reply")
    verdict(reply != write(DOSE), f"the station gets {reply.hex()}")
