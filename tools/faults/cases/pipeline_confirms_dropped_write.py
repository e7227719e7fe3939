"""A station always sends transaction id 0, keeps two writes open, and takes the confirmations by
their order. The gate drops the second behind a slow first, and a moment later the station sends a third.

The right result is that it doesn't take the third's confirmation for the second's.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, receive, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 463
EXPECT = Expect.FAULT_AT_TIMES


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    oven = controller(settings="timeout_ms = 10000\nmax_in_flight = 1")
    station = Plant(cell(controllers=oven)).start_all().station()
    require(station.ask(write(1), transaction=0), "a healthy cell took no write")

    def answer(request: Frame) -> bytes | None:
        if trigger and request.pdu == write(100):
            time.sleep(2)
        return usual_answer(request)

    device.answer = answer
    station.send(write(100), 0)
    first = station.ask(write(200), 5, transaction=0)
    time.sleep(0.3)
    station.sock.settimeout(2)
    try:
        station.send(write(300), 0)
        second = receive(station.sock).pdu
    except OSError:
        second = None
    is_wrong = first == write(100) and second == write(300)
    verdict(is_wrong, f"the station gets {first!r} and {second!r}, the device {device.values()}")
