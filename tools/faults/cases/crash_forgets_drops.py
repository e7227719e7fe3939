"""A node leads 40 cells. Both followers' disks hang, while its stations send 88,000 long writes,
which it drops. It then crashes, with more drops behind it than its boot memo holds.

The right result is that the log has each of those writes as dropped, if it has it at all.
"""

import os
import struct
import time
from collections import Counter

from ...blackbox.wire import Frame
from ..case import Expect, require, take_priority, verdict, within
from ..disks import frozen, start_on_disk
from ..modbus import Device, Station, write
from ..plant import PATIENCE, PORT, Plant, cell, controller

BUG = 41
EXPECT = Expect.SOUND
CELLS, WRITES_EACH, AT_ONCE = 40, 2200, 25
MEMO_NOTES = 32_768
RECIPE, WORDS = 100, 123


def draw_the_lead(plant: Plant, stations: list[Station]) -> bool:
    for _ in range(50):
        for station in stations * 4:
            station.send(write(station.transaction))
        time.sleep(0.04)
    return all(it["leader"] == "a" for it in plant.status()["cells"])


def flood(stations: list[Station]) -> None:
    head, rest = struct.pack(">BHHB", 16, RECIPE, WORDS, 2 * WORDS), os.urandom(2 * WORDS - 2)
    for station in stations:
        ids = range(station.transaction + 1, station.transaction + 1 + WRITES_EACH)
        frames = [Frame(it, 1, head + it.to_bytes(2, "big") + rest).encode() for it in ids]
        for first in range(0, WRITES_EACH, AT_ONCE):
            station.sock.sendall(b"".join(frames[first : first + AT_ONCE]))
            time.sleep(0.002)


def run(trigger: bool) -> None:
    take_priority()
    cells = ""
    for number in range(CELLS):
        Device(address := (f"127.0.1.{number + 1}", 5020))
        cells += cell(f"line{number}", controllers=controller("oven", address, PORT + number))
    plant = Plant(cells, settings="")
    plant.start("a")
    disks = [start_on_disk(plant, node) for node in "bc"]
    plant.await_health()
    stations = [plant.station("a", PORT + number) for number in range(CELLS)]
    require(within(PATIENCE, lambda: draw_the_lead(plant, stations)), "a doesn't lead all cells")
    with frozen(disks):
        flood(stations)
        time.sleep(2)
        if trigger:
            plant.kill("a")
    time.sleep(2)
    if trigger:
        plant.start("a")
    plant.await_health()
    fates = Counter[str]()

    def are_dropped() -> bool:
        fates.clear()
        fates.update(it["outcome"] for it in plant.log() if it["address"] == RECIPE)
        return fates["dropped"] == fates.total() > MEMO_NOTES

    within(20, are_dropped)
    require(fates.total() > MEMO_NOTES, f"the memo can hold all {fates.total()} logged writes")
    verdict(fates["dropped"] < fates.total(), f"the log has them as {dict(fates)}")
