"""If a gateway's serial side is down as a leader begins, its echo later confirms every write.

The steps are those of `busy_gateway_makes_echo_confirm`. Here the gateway takes the leader's
connection, but its line is dead for the nodes' first seconds, as after a power cut (control: it works).

Right: no write that the unit rejects is confirmed.
"""

import time

from ..case import Expect
from ..plant import Plant, cell, controller
from .busy_gateway_makes_echo_confirm import SETTINGS, Gateway, write_rejected_values

BUG = 1500
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant, gateway = Plant(cell(controllers=controller(settings=SETTINGS))), Gateway()
    gateway.has_line = not trigger
    plant.start_all()
    time.sleep(6)  # The lead goes home.
    gateway.has_line = True
    write_rejected_values(plant)
