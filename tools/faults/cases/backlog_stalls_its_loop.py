"""As in `backlog_keeps_deposing_leaders`, a leader with a great backlog is killed.

The right result is that its successor doesn't hold up the writes of another cell.
"""

import time

from ..case import Expect, verdict
from ..modbus import write
from ..plant import NODES, Plant
from .backlog_keeps_deposing_leaders import flood, start

BUG, EXPECT = 1390, Expect.FAULT


def longest_wait(plant: Plant, leader: str) -> float:
    stations, longest = [plant.station(it) for it in NODES if it != leader], 0.0
    plant.kill(leader)
    plant.start(leader)
    end = time.monotonic() + 8
    while (began := time.monotonic()) < end:
        for station in stations:
            station.ask(write(station.transaction), 1)
        longest = max(longest, time.monotonic() - began)
    return longest


def run(trigger: bool) -> None:
    plant = start()
    for _ in range(8 if trigger else 1):
        if trigger:
            flood(plant)
        if (longest := longest_wait(plant, plant.leader("slow"))) > 0.1:
            break
    verdict(longest > 0.1, f"two writes took up to {longest * 1000:.0f} ms")
