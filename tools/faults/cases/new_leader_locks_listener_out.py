"""A station tells a device to only listen, and the cell's nodes are then restarted.

The right result is that the command to restart its communications still reaches the device.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 79
EXPECT = Expect.SOUND
LISTEN_ONLY, RESTART = bytes([8, 0, 4, 0, 0]), bytes([8, 0, 1, 0, 0])


def run(trigger: bool) -> None:
    device = Device(DEVICE)

    def listens() -> bool:
        commands = [it.frame.pdu for it in device.receipts if it.frame.pdu[0] == RESTART[0]]
        return commands[-1:] == [LISTEN_ONLY]

    def answer(request: Frame) -> bytes | None:
        return None if listens() else usual_answer(request)

    device.answer = answer
    plant = Plant(cell(controllers=controller(settings="timeout_ms = 300"))).start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    plant.station().send(LISTEN_ONLY)
    require(within(10, listens), "the device was not told to listen")
    time.sleep(1)
    if trigger:
        plant.stop_all()
        for node in plant.nodes:
            plant.start(node)

    def wakes() -> bool:
        return plant.takes(RESTART, seconds=1) or not listens()

    verdict(not within(15, wakes), f"the device still only listens: {listens()}")
