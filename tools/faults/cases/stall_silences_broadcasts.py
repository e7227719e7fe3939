"""A station repeats one broadcast with transaction id 0, and its node stalls briefly under one.

The right result is that the later ones go on arriving.
"""

import time
from signal import SIGCONT, SIGSTOP

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG = 314
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="broadcast_unit_0 = true"))).start_all()
    node = max(set(NODES) - {plant.leader()})

    def answer(request: Frame) -> bytes | None:
        if trigger and request.unit == 0 and len(device.values()) == 3:
            plant.signal(node, SIGSTOP)
            time.sleep(0.7)
            plant.signal(node, SIGCONT)
        return usual_answer(request) if request.unit else None

    def has_arrived(count: int) -> bool:
        station.send(write(1), 0, unit=0)
        return within(1.5, lambda: len(device.values()) >= count)

    device.answer, station = answer, plant.station(node)
    require(within(PATIENCE, lambda: has_arrived(3), 0.3), "no broadcast arrives")
    time.sleep(1)
    go_on = within(PATIENCE, lambda: has_arrived(6), 0.3)
    dropped = [line for line in plant.log() if line.get("reason") == "duplicate"]
    verdict(dropped or not go_on, f"{len(dropped)} broadcasts were taken for resends")
