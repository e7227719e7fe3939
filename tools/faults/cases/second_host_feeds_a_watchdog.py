"""A drive stops when the address that started it has sent nothing for 2 s, as its
`watchdog_ms` says. Its commander starts it and polls, while a screen on another host writes and
polls too. The leader is killed, and later the commander hangs. (Control: the screen ends with it.)

The right result is that the drive runs until the commander hangs, then stops, and then serves the
screen again.
"""

import itertools
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read, write
from ..plant import DEVICE, NODES, PORT, Plant, cell, controller
from .screen_hides_a_commander_s_loss import COMMANDER, SCREEN, STATIONS

BUG, EXPECT = 1311, Expect.SOUND
WATCHDOG = 2.0


def run(trigger: bool) -> None:
    drive = Device(DEVICE)
    settings = f'commanded_by = ["commander"]\nwatchdog_ms = {WATCHDOG * 1000:.0f}'
    # With two hosts listed, a new leader must learn from the nodes which one commands.
    stations = STATIONS.replace(f'"{COMMANDER}"', f'"{COMMANDER}", "127.0.9.3"')
    plant = Plant(cell(controllers=controller(settings=settings)) + stations).start_all()
    leader = plant.leader()
    gate = (plant.address(min(set(NODES) - {leader})), PORT)
    commander, screen = Station(gate, source=COMMANDER), Station(gate, source=SCREEN)
    values = itertools.count(2)
    require(within(30, lambda: commander.ask(write(1), 2)), "the start failed")

    def has_stopped(seconds: float, stations: list[Station]) -> bool:
        start = time.time()
        while time.time() < start + seconds:
            for station in stations:
                station.ask(read(), 0.2)
                if station is screen:
                    station.ask(write(next(values), 9), 0.2)
            time.sleep(0.05)
        times = [start, *(it.time for it in drive.receipts if it.time > start), time.time()]
        return any(b - a >= WATCHDOG for a, b in itertools.pairwise(times))

    plant.kill(leader)
    too_soon = has_stopped(5 + 2 * WATCHDOG, [commander, screen])
    stopped = has_stopped(4 * WATCHDOG, [screen] if trigger else [])
    is_served = within(30, lambda: Station(gate, source=SCREEN).ask(write(next(values), 9), 1))
    verdict(
        too_soon or not stopped or not is_served,
        f"stopped too soon: {too_soon}, stopped: {stopped}, served again: {bool(is_served)}",
    )
