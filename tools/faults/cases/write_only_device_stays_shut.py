"""A device without ids confirms writes and ignores reads, and its plant file doesn't say so. The
leader is stopped.

The right result is that writes are confirmed again within 40 of the device's timeouts.
"""

from ...blackbox.wire import WRITE_ONE
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 388
EXPECT = Expect.SOUND
WAIT = 12


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    sign = controller(settings='match_replies = "order"\ntimeout_ms = 300')
    plant = Plant(cell(controllers=sign)).start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    # Until here it has answered reads, so that a chance election can't spoil the staging.
    if trigger:
        device.answer = lambda request: request.pdu if request.pdu[0] == WRITE_ONE else None
    leader = plant.leader()
    plant.stop(leader)
    is_served = plant.takes(write(2), max(set(NODES) - {leader}), WAIT)
    verdict(not is_served, f"{'a' if is_served else 'no'} write is confirmed within {WAIT} s")
