"""A station that always sends transaction id 0 polls while its node is paused for a second.

The right result is that this poll gets no answer, which the station would take for its next one's.
"""

import time
from signal import SIGCONT, SIGSTOP

from ..case import Expect, require, verdict
from ..modbus import Device, read, receive
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 309
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="timeout_ms = 5000"))).start_all()
    node = max(set(NODES) - {plant.leader()})
    station = plant.station(node)
    require(all(station.ask(read()) for _ in range(2)), "a poll failed")
    plant.signal(node, SIGSTOP)
    station.send(read(1), station.transaction if trigger else None)
    time.sleep(1)
    plant.signal(node, SIGCONT)
    station.sock.settimeout(3 if trigger else 30)
    try:
        receive(station.sock)
    except OSError:
        verdict(not trigger, "the poll gets no answer")
    verdict(trigger, "the poll is answered")
