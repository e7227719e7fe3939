"""A healthy controller needs half a second after each connection, and a station with one
transaction id and a long timeout, which the plant states, polls it now and then.

The right result is that each poll is answered.
"""

import time

from ..case import Expect, verdict
from ..modbus import Device, read
from ..plant import DEVICE, Plant, cell, controller

BUG = 304
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    stage(trigger, "station_timeout_ms = 5000")


def stage(trigger: bool, settings: str) -> None:
    Device(DEVICE)
    oven = controller(settings="timeout_ms = 2000\nsettle_ms = 500\nidle_close_ms = 200")
    plant = Plant(cell(controllers=oven), settings).start_all()

    def are_answered() -> bool:
        station, answers = plant.station(), []
        for _ in range(4):
            answers.append(station.ask(read(), 5, transaction=0 if trigger else None))
            time.sleep(0.5)
        return all(answers)

    # A new leader's takeover rightly costs such polls, for four timeouts.
    leader, is_served = None, False
    while leader != (leader := plant.leader()):
        time.sleep(9)
        is_served = are_answered()
    verdict(not is_served, f"four polls in a row are answered: {is_served}")
