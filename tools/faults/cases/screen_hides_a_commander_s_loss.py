"""Two drives each have a commanding station, and a screen that writes after it and then polls. All
come through a follower. Only the second drive names its station in `commanded_by`. Its screen
closes, and then both stations hang with their connections open, while screens poll on.

The right result is that the second drive keeps its connection when its screen closes, and that
each drive's connection ends once its station hangs.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read, write
from ..plant import DEVICE, NODES, PORT, Plant, cell, controller

BUG = 1311
EXPECT = Expect.SOUND
COMMANDER, SCREEN = "127.0.9.1", "127.0.9.2"
STATIONS = f"""
[[station]]
name = "commander"
hosts = ["{COMMANDER}"]
write = ["*/*"]
[[station]]
name = "screen"
hosts = ["{SCREEN}"]
write = ["*/*"]
"""


def run(trigger: bool) -> None:
    addresses = [(DEVICE[0], DEVICE[1] + n) for n in range(2)]
    drives = [Device(address) for address in addresses]
    listed = controller("drive0", addresses[0], PORT) + controller(
        "drive1", addresses[1], PORT + 1, settings='commanded_by = ["commander"]'
    )
    plant = Plant(cell(controllers=listed) + STATIONS).start_all()
    # Among three, the lead moves to the preferred node soon after a start.
    plant.kill("c")
    follower = min(set(NODES) - {plant.leader(), "c"})
    node = plant.address(follower)
    commanders = [Station((node, PORT + n), source=COMMANDER) for n in range(2)]
    screens = [Station((node, PORT + n), source=SCREEN) for n in (0, 1, 1)]
    everyone = list(enumerate(commanders + screens))
    require(within(30, lambda: all(it.ask(write(n), 2) for n, it in everyone)), "a write failed")
    commanding = [drive.receipts[-1].connection for drive in drives]

    def poll(stations: list[Station]) -> list[bool]:
        """Says of each drive whether its connection has ended."""
        for station in stations:
            station.ask(read(7))
        time.sleep(0.1)
        return [it.fileno() < 0 for it in commanding]

    for turn in range(20):
        if turn == 5:
            screens.pop().sock.close()
        stopped = poll(commanders + screens)
    if not trigger:
        for station in commanders:
            station.sock.close()
    within(20, lambda: all(poll(screens)))
    ended = poll(screens)
    verdict(any(stopped) or not all(ended), f"stopped too soon: {stopped}, ended: {ended}")
