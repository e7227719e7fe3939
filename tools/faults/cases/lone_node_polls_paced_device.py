"""A controller has `gap_ms`. A node loses both its peers, and its station goes on polling.

The right result is that no poll reaches the controller, where it could fall into the pause after
a request of a leader that the node can't hear.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, read
from ..plant import DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG = 372
EXPECT = Expect.SOUND
OTHER, OTHER_PORT = (DEVICE[0], 5021), 6002
POLL = read(7)


def run(trigger: bool) -> None:
    device, _other = Device(DEVICE), Device(OTHER)
    both = controller(settings="gap_ms = 100") + controller("fan", OTHER, OTHER_PORT)
    plant = Plant(cell(controllers=both)).start_all()
    lone = max(set(NODES) - {plant.leader()})
    require(plant.station(lone).ask(read()), "a poll got no answer")
    for node in set(NODES) - {lone} if trigger else ():
        plant.kill(node)
    # The answers for a controller without pauses show that the node has begun to poll by itself.
    polls = within(PATIENCE, lambda: plant.station(lone, OTHER_PORT).ask(read(), 1))
    require(polls, "the other controller is not polled")
    for _ in range(3):
        plant.station(lone).ask(POLL, 1 if trigger else 10)
    count = sum(it.frame.pdu == POLL for it in device.receipts)
    verdict(count != (0 if trigger else 3), f"{count} of 3 polls reached the controller")
