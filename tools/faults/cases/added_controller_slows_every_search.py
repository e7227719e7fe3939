"""A cell takes 25,000 writes, among which 25 revisions each change one timeout. A search for its
newest writes is measured. One more revision adds a controller, and the search is measured again.

The right result is that it does about as much work as before. Work is counted in calls that read a
file, which no other load changes. In the control the last revision only changes the timeout too.
"""

import re

from ..case import Expect, require, shell, verdict
from ..modbus import Device, receive, write
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG, EXPECT = 4057, Expect.SOUND
MIXER = ("127.0.0.11", 5020)
REVISIONS, WRITES_EACH, OPEN = 25, 1000, 50


def flood(plant: Plant, register: int) -> None:
    station = plant.station()
    for first in range(0, WRITES_EACH, OPEN):
        try:
            for value in range(first, first + OPEN):
                station.send(write(value, register))
            for _ in range(OPEN):
                receive(station.sock)
        except OSError:
            # A dropped write is a record too.
            station = plant.station()


def run(trigger: bool) -> None:
    Device(DEVICE)
    Device(MIXER)
    oven = controller(settings="max_in_flight = 16\ntimeout_ms = 9000")
    settings = "deadline_ms = 5000\nstation_timeout_ms = 60000"
    plant = Plant(cell(controllers=oven), settings).start_all()
    require(plant.takes(write(0)), "a write was not confirmed")

    def revise(number: int, more: str = "") -> None:
        old, new = (f"timeout_ms = {9000 + it}\n" for it in (number, number + 1))
        require(plant.edit(old, new + more), "the plant file was refused")
        plant.apply("a change")

    def reads() -> int:
        require(plant.takes(write(0)), "a write was not confirmed")
        # A search reads again what a running node changes under it.
        plant.stop_all()
        counts = shell("$QGATE log a --last 20 > /dev/null; cat /proc/$$/io", cwd=plant.folder)
        plant.start_all()
        return int(re.findall(r"syscr: (\d+)", counts)[0])

    for number in range(REVISIONS):
        revise(number)
        flood(plant, number)
    before = reads()
    revise(REVISIONS, controller("mixer", MIXER, PORT + 1) if trigger else "")
    after = reads()
    verdict(after > before * 1.7, f"the search made {before} reads, and then {after}")
