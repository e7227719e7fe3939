"""A device takes one client (control: any number), and its plant file doesn't say so. The cell has
no source address, and its leader is paused.

The right result is that the successor's writes pass within 12 s.
"""

from ..case import Expect
from ..plant import NETWORK_DEVICE, Plant, cell, controller
from .paused_leader_keeps_only_connection import one_client_device, pause_leader

BUG, EXPECT = 1384, Expect.FAULT


def run(trigger: bool) -> None:
    one_client_device(trigger)
    pause_leader(Plant(cell(controllers=controller(address=NETWORK_DEVICE)), on_network=True))
