"""A station with one id that keeps two writes open, of which the gate drops the second."""

import time

from ..blackbox.wire import Frame
from .case import require, verdict
from .modbus import Device, receive, usual_answer, write
from .plant import DEVICE, Plant, cell, controller


def judge_pipeline(trigger: bool, unit: int, pause: float) -> None:
    """The station pauses for so long before its third write."""
    device = Device(DEVICE)
    oven = controller(settings="timeout_ms = 10000\nmax_in_flight = 1")
    station = Plant(cell(controllers=oven)).start_all().station()
    require(station.ask(write(1), transaction=0, unit=unit), "a healthy cell took no write")

    def answer(request: Frame) -> bytes | None:
        if trigger and request.pdu == write(100):
            time.sleep(2)
        return usual_answer(request)

    device.answer = answer
    station.send(write(100), 0, unit)
    first = station.ask(write(200), 5, transaction=0, unit=unit)
    time.sleep(pause)
    station.sock.settimeout(2)
    try:
        station.send(write(300), 0, unit)
        second = receive(station.sock).pdu
    except OSError:
        second = None
    is_wrong = first == write(100) and second == write(300)
    verdict(is_wrong, f"the station gets {first!r} and {second!r}, the device {device.values()}")
