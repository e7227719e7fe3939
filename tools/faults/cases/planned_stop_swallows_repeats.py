"""A station has an id for each of its messages. It polls, and gives a command that outlasts the
deadline. The leader, which isn't its node, is stopped by plan under that, and the command is
confirmed all the same. The station then gives it again.

The right result is that this new command runs.
"""

import time
from collections.abc import Callable
from signal import SIGTERM

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, usual_answer, write
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 477
EXPECT = Expect.SOUND
DOSE = write(777)


def run(trigger: bool) -> None:
    stage(trigger, lambda plant, leader: plant.signal(leader, SIGTERM))


def stage(trigger: bool, disturb: Callable[[Plant, str], None], is_stated: bool = True) -> None:
    device = Device(DEVICE)
    oven = controller(settings="timeout_ms = 5000\n" + "station_timeout_ms = 10000" * is_stated)
    plant = Plant(cell(controllers=oven)).start_all()
    leader = plant.leader()
    station = plant.station(max(set(NODES) - {leader}))

    def answer(request: Frame) -> bytes | None:
        if request.pdu == DOSE:
            device.answer = usual_answer
            if trigger:
                disturb(plant, leader)
            time.sleep(1.5)
        return usual_answer(request)

    device.answer = answer
    require(station.ask(read(), transaction=1), "a poll got no answer")
    require(station.ask(DOSE, 10, transaction=2), "the first dose was not confirmed")
    time.sleep(1)
    station.ask(DOSE, 3, transaction=2)
    runs = device.values().count(777)
    verdict(runs < 2, f"{runs} of 2 doses ran")
