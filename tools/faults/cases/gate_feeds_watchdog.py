"""A station commands a drive through a follower, while a screen on the same host polls it. The
station goes on with polls alone, a visitor writes once and leaves, and at last the station closes.

The right result is that the drive has one connection until then, which ends with the station's.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, read, write
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 551
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    drive = Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="timeout_ms = 10000"))).start_all()
    # Among three, the lead moves to the preferred node soon after a start.
    plant.kill("c")
    require(plant.takes(write(0)), "the cell took no write")
    follower = min(set(NODES) - {plant.leader()})
    station, screen = plant.station(follower), plant.station(follower)
    require(station.ask(write(1)), "the command was not confirmed")
    commanding = drive.receipts[-1].connection
    visitor = plant.station(follower)
    require(visitor.ask(write(2)), "the visitor's write was not confirmed")
    visitor.sock.close()

    for _ in range(3):
        time.sleep(0.5)
        require(not trigger or screen.ask(read(7)), "the screen got no answer")
        require(station.ask(read(7)), "the station got no answer")
    is_fed = all(it.connection is commanding for it in drive.receipts[-3:])
    station.sock.close()
    has_ended = within(20, lambda: commanding.fileno() < 0)
    require(not trigger or screen.ask(read(7)), "the screen got no answer")
    verdict(not (is_fed and has_ended), f"fed on one connection: {is_fed}, ended: {has_ended}")
