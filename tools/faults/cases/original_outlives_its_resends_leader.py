"""A controller has a long deadline. A follower is paused with a command, which its station resends
through the leader. That leader restarts before the follower wakes.

The right result is that the controller carries the command out once.
"""

import time
from signal import SIGCONT, SIGSTOP

from ..case import Expect, require, verdict, within
from ..modbus import Device, read, write
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 222
EXPECT = Expect.SOUND
DOSE, ID = 7, 11


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="deadline_ms = 10000"))).start_all()
    leader = plant.leader()
    follower = max(set(NODES) - {leader})
    station = plant.station(follower)
    require(station.ask(read(), transaction=ID - 1), "a poll got no answer")
    plant.signal(follower, SIGSTOP)
    time.sleep(0.1)
    station.send(write(DOSE), ID)
    time.sleep(0.5)
    require(plant.station(leader).ask(write(DOSE), transaction=ID), "the resend got no answer")
    if trigger:
        plant.kill(leader)
        plant.start(leader)
    plant.signal(follower, SIGCONT)
    within(5, lambda: device.values().count(DOSE) > 1)
    runs = device.values().count(DOSE)
    verdict(runs > 1, f"runs of the command: {runs}")
