"""A station commands a drive through a follower, while a screen on the same host polls it. The
station goes on with polls alone, then hangs, and at last closes its connection.

The right result is what the drive would see directly. The connection that wrote carries the
station's polls, falls silent when it hangs, and ends when it closes.
"""

import time

from ..case import Expect, require, take_priority, verdict, within
from ..modbus import Device, read, write
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 551
EXPECT = Expect.SOUND
SETTINGS = "timeout_ms = 10000\nmax_connections = 2"


def run(trigger: bool) -> None:
    # A drive that waits 2 ms for a core is a slow controller, whose polls all go elsewhere.
    take_priority()
    drive = Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings=SETTINGS))).start_all()
    # Among three, the lead moves to the preferred node soon after a start.
    plant.kill("c")
    require(plant.takes(write(0)), "the cell took no write")
    follower = min(set(NODES) - {plant.leader()})
    station, screen = plant.station(follower), plant.station(follower)
    require(station.ask(write(1)), "the command was not confirmed")
    commanding = drive.receipts[-1].connection

    def is_screen_elsewhere() -> bool:
        require(not trigger or screen.ask(read(7)), "the screen got no answer")
        return not trigger or drive.receipts[-1].connection is not commanding

    time.sleep(0.5)
    is_silent = within(20, is_screen_elsewhere) and all(is_screen_elsewhere() for _ in range(20))
    is_fed = bool(station.ask(read(7))) and drive.receipts[-1].connection is commanding
    station.sock.close()
    has_ended = within(20, lambda: commanding.fileno() < 0)
    figure = f"silent under a screen: {is_silent}, fed by its station: {is_fed}, ended: {has_ended}"
    verdict(not (is_silent and is_fed and has_ended and is_screen_elsewhere()), figure)
