"""A device acknowledges a slow command with exception 5. The leader is killed before the later answer
comes, and the station sends the same frame to another node.

The right result is one run. In the control a gateway gives exception 11, and the resend must run.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, NODES, Plant

BUG, EXPECT = 1312, Expect.SOUND
COMMAND = write(77)


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    exception = bytes([0x86, 5 if trigger else 11])

    def answer(request: Frame) -> bytes | None:
        return exception if request.pdu == COMMAND else usual_answer(request)

    device.answer, leader = answer, plant.leader()
    follower = next(it for it in NODES if it != leader)
    require(plant.takes(write(1), follower), "a healthy cell took no write")
    require(plant.station(follower).ask(COMMAND) == exception, "the command got no exception")
    # Any receipt is in the chain by then.
    time.sleep(1)
    plant.kill(leader)
    require(plant.takes(write(2), follower), "the cell took no write after its failover")
    plant.station(follower).ask(COMMAND, 2)
    runs = device.values().count(77)
    verdict(runs != (1 if trigger else 2), f"the command ran {runs} times")
