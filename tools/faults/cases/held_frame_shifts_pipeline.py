"""A station always sends transaction id 0, keeps two writes open, and takes the confirmations by
their order. Its first two are equal, and the second comes 0.2 s late, while the device is still at
work on the first. It sends a third once it has the first confirmation.

The right result is that it doesn't take the third's confirmation for the second's. The late frame
may be a retry or a new command, so the connection must close, with no reply and no second run.
"""

import threading
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 621
EXPECT = Expect.SOUND
SETTINGS = "deadline_ms = 3000\nstation_timeout_ms = 5000"


def run(trigger: bool) -> None:
    device, oven = Device(DEVICE), controller(settings="timeout_ms = 10000")
    plant = Plant(cell(controllers=oven), settings=SETTINGS).start_all()
    require(plant.station().ask(write(1)), "a healthy cell took no write")

    has_both = threading.Event()

    def answer(request: Frame) -> bytes | None:
        if trigger and request.pdu == write(100):
            has_both.wait()
            time.sleep(0.3)
        elif request.pdu == write(100):
            time.sleep(0.5)
        return usual_answer(request)

    device.answer, station = answer, plant.station()
    if not trigger:
        first = station.ask_together([write(100), write(100)], transaction=0)
        require(first == write(100), "the first write got no confirmation")
        second = station.ask(write(300), 5, transaction=0)
        verdict(second != write(100), f"the second reply is {second!r}, of {device.values()}")
    station.send(write(100), 0)
    time.sleep(0.2)
    station.send(write(100), 0)
    has_both.set()
    try:
        got = station.sock.recv(300)
    except ConnectionResetError:
        got = b""
    verdict(got != b"" or device.values() != [1, 100], f"it reads {got!r}, of {device.values()}")
