"""A unit behind a gateway runs a `run_once` dose, and its reply is lost, so the gateway answers with
exception 11. The station tries again under a new id.

The right result is one run. In the control the gateway stays silent.
"""

from ..case import Expect, require, verdict
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1302
EXPECT = Expect.SOUND
DOSE = 7


def run(trigger: bool) -> None:
    device, excuse = Device(DEVICE), bytes([0x86, 11]) if trigger else None
    device.answer = lambda it: excuse if it.pdu == write(DOSE) else usual_answer(it)
    plant = Plant(cell(controllers=controller(settings='run_once = ["holding 0"]'))).start_all()
    require(plant.takes(write(1)), "the cell takes no write")
    station = plant.station()
    for _ in range(3):
        station.ask(write(DOSE), 2)
    runs = require(device.values().count(DOSE), "the dose never ran")
    verdict(runs > 1, f"the dose ran {runs} times")
