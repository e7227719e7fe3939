"""A cell is released on its last node, which then dies. The other two return and forward a write.

The first returns and logs the release. The right result is that a search of that time has a note.
"""

import time
from datetime import UTC, datetime

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG = 186
EXPECT = Expect.SOUND


def pause() -> str:
    """The time in the middle of a quiet second."""
    time.sleep(0.5)
    stamp = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(0.5)
    return stamp


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    require(plant.station().ask(write(1)), "no write passes")
    pause()
    for node in "bc":
        plant.kill(node)
    plant.qgate("release", FILE, "--cell", CELL)
    require((plant.folder / "a" / "released").exists(), "the cell was not released")
    began, ended = pause(), pause()
    plant.kill("a")
    for node in "bc":
        plant.start(node)

    def is_forwarded() -> bool:
        try:
            plant.station("b").ask(write(2), wait=2)
        except OSError:
            return False
        return 2 in device.values()

    def has_logged(words: str) -> bool:
        return words in plant.qgate("log", "--plant", FILE, "--events").stdout

    if trigger:
        require(within(60, is_forwarded), "the other two take no write")
        pause()
    plant.start("a")
    require(within(60, lambda: has_logged("released since")), "the release was not logged")
    notes = plant.qgate("log", "--plant", FILE, "--from", began, "--to", ended).stderr
    verdict("was released" not in notes, f"the search has the notes {notes!r}")
