"""A station always sends transaction id 0, and takes the confirmations by their order. Its first
write is alone, and the device never answers it. A second later it sends two more together.

The right result is that it takes neither's confirmation for the first write's.
"""

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1080
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    device, oven = Device(DEVICE), controller(settings="timeout_ms = 300")
    plant = Plant(cell(controllers=oven), settings="deadline_ms = 3000").start_all()
    require(plant.station().ask(write(1)), "a healthy cell took no write")

    def answer(request: Frame) -> bytes | None:
        return None if trigger and request.pdu == write(100) else usual_answer(request)

    device.answer, station = answer, plant.station()
    first = station.ask(write(100), 1, transaction=0)
    first = first or station.ask_together([write(200), write(300)], transaction=0)
    verdict(first not in (None, write(100)), f"the first reply is {first!r}, of {device.values()}")
