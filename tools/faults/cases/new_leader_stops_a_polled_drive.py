"""A drive has `watchdog_ms`, and its commander starts it and then only polls. The leader is killed,
and the commander connects again. (Control: it keeps its connection.)

The right result is that the drive runs on.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read, write
from ..plant import DEVICE, NODES, PATIENCE, PORT, Plant, cell, controller
from .screen_hides_a_commander_s_loss import COMMANDER, STATIONS

BUG, EXPECT = 2621, Expect.SOUND
WATCHDOG = 3


def run(trigger: bool) -> None:
    Device(DEVICE)
    settings = f'commanded_by = ["commander"]\nwatchdog_ms = {WATCHDOG * 1000}'
    plant = Plant(cell(controllers=controller(settings=settings)) + STATIONS).start_all()
    leader = plant.leader()
    gate = (plant.address(min(set(NODES) - {leader})), PORT)
    commander = Station(gate, source=COMMANDER)
    require(within(PATIENCE, lambda: commander.ask(write(1), 2)), "the start failed")
    plant.kill(leader)
    if trigger:
        commander.sock.close()
        commander = Station(gate, source=COMMANDER)
    require(within(PATIENCE, lambda: commander.ask(read(), 2)), "no poll is answered")

    # A new leader allows 3 s for the nodes to name the commander.
    until = time.monotonic() + 5 + WATCHDOG
    while time.monotonic() < until:
        if not within(WATCHDOG - 1, lambda: commander.ask(read(), 0.5)):
            verdict(True, "the commander's polls were kept from its drive")
        time.sleep(0.05)
    verdict(False, "the commander's polls fed its drive throughout")
