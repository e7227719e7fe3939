"""A station has one id for everything. Its node is paused while a slow controller works on a command,
and the station tries that twice more on the same connection.

The right result is that the controller carries the command out once.
"""

import time
from signal import SIGCONT, SIGSTOP
from threading import Event

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, usual_answer, write
from ..plant import DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG = 322
EXPECT = Expect.SOUND
DOSE = 7


def run(trigger: bool) -> None:
    device, may_answer = Device(DEVICE), Event()
    plant = Plant(cell(controllers=controller(settings="timeout_ms = 10000"))).start_all()
    node = max(set(NODES) - {plant.leader()})
    station = plant.station(node)
    require(station.ask(read(), transaction=0), "a poll got no answer")

    def answer(request: Frame) -> bytes | None:
        may_answer.wait()
        return usual_answer(request)

    device.answer = answer
    station.send(write(DOSE), 0)
    require(within(PATIENCE, lambda: DOSE in device.values()), "the command never arrived")
    plant.signal(node, SIGSTOP)
    time.sleep(0.5)
    station.send(write(DOSE), 0)
    time.sleep(0.5)
    plant.signal(node, SIGCONT)
    time.sleep(0.5)
    may_answer.set()
    time.sleep(1)
    station.ask(write(DOSE) if trigger else read(), 2, 0)
    runs = device.values().count(DOSE)
    verdict(runs > 1, f"runs of the command: {runs}")
