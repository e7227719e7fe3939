"""Stations with a round trip of 600 ms write to a floating address, whose holder is stopped by plan
and started again.

The right result is that every write is confirmed.
"""

import time

from ..case import Expect, background, require, verdict, within
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import NETWORK_DEVICE, PATIENCE, Plant, cell, controller
from ..wireless import plug_distant

BUG, EXPECT = 1396, Expect.FAULT
FLOATING = ("10.9.0.50", 502)


def work(register: int, results: list[bool]) -> None:
    station = Station(FLOATING, "scada")
    for value in range(1000):
        results.append(bool(station.ask(write(value, register), 5)))
        time.sleep(register / 30)


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    cells = cell(settings='source_address = "10.9.0.100"', controllers=oven)
    plant = Plant(
        cells, "deadline_ms = 250\nstation_timeout_ms = 5000", on_network=True
    ).start_all()
    plug_distant("scada", "10.9.0.21/24", 0.6 if trigger else 0.05)
    results: list[bool] = []
    for register in range(8):
        background(work, register, results)

    def failures() -> int:
        wanted = len(results) + 32
        require(within(PATIENCE, lambda: len(results) > wanted), "the stations have stopped")
        return results.count(False)

    before = failures()
    for _ in range(6):
        holder = plant.leader()
        plant.stop(holder)
        plant.start(holder)
        plant.await_health()
        if count := failures() - before:
            break
    verdict(count, f"planned stops cost {count} writes")
