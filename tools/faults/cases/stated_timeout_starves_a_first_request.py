"""A device answers in 450 ms, and the plant file states the 500 ms of its quickest station. A patient station makes a
new connection for a poll, under the id 1. (Control: no timeout is stated.)

The right result is that it gets its answer, as over a cable.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, usual_answer, write
from ..plant import DEVICE, Plant

BUG = 4037
EXPECT = Expect.FAULT


def answer(request: Frame) -> bytes | None:
    time.sleep(0.45 * (request.pdu == read(7)))
    return usual_answer(request)


def run(trigger: bool) -> None:
    Device(DEVICE).answer = answer
    plant = Plant(settings="deadline_ms = 1000\n" + "station_timeout_ms = 500" * trigger)
    require(plant.start_all().takes(write(1)), "no write was taken")
    reply = within(5, lambda: plant.station().ask(read(7), 2))
    verdict(not reply, f"the poll got {reply!r}")
