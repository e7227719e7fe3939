"""A cell has 50 controllers, and the plant file lists its stations. 16 hosts that are in no station each
poll every controller through every node, and are denied.

Right: they add no more to the chain than the manual allows. In the control they poll one controller.
"""

import time

from ..accounts import STATIONS, judge_growth, records
from ..case import Expect, require
from ..modbus import Device, Station, read, write
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG = 4200
EXPECT = Expect.SOUND
CONTROLLERS = 50


def run(trigger: bool) -> None:
    devices = [(DEVICE[0], DEVICE[1] + it) for it in range(CONTROLLERS)]
    for address in devices:
        Device(address)
    tables = [
        controller(f"{'oven' * 12}{it}", address, PORT + it, 'on_drop = "exception"')
        for it, address in enumerate(devices)
    ]
    plant = Plant(cell(controllers="".join(tables)) + STATIONS).start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    before, began = len(records(plant)), time.monotonic()
    for port in range(PORT, PORT + (CONTROLLERS if trigger else 1)):
        addresses = [(plant.address(node), port) for node in plant.nodes]
        strangers = [
            Station(to, source=f"127.0.1.{it + 1}") for to in addresses for it in range(16)
        ]
        for stranger in strangers:
            stranger.ask(read(), 1)
            stranger.sock.close()
    judge_growth(plant, before, began)
