"""A cell is restored from its archive, and stations keep writing while the loss is accepted.

The right result is that no write which was sent after the restore lies before the loss's note.
In the control the stations begin afterwards.
"""

import contextlib
import itertools
import shutil
import time

from ..case import Expect, background, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, NODES, PATIENCE, Plant

BUG, EXPECT = 1862, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(settings="").start_all()
    require(plant.takes(write(1, 40)), "no first write")
    plant.succeed("export", FILE, "--cell", CELL)  # Waits for signatures.
    (plant.folder / "archive").mkdir()
    archive = ("archive", FILE, "a", "--to", "archive")
    require(
        within(PATIENCE, lambda: "records copied: 0" not in plant.succeed(*archive)), "no archive"
    )
    for node in NODES:
        plant.kill(node)
        shutil.rmtree(plant.folder / node)
        shutil.copytree(plant.folder / "archive" / CELL, plant.folder / node / "history" / CELL)
    for node in NODES:
        plant.start(node)

    def keep_writing(node: str) -> None:
        values = itertools.count()
        while True:
            with contextlib.suppress(OSError):
                station = plant.station(node)
                for value in values:
                    station.send(write(value % 65536, 41))
                    time.sleep(0.01)
            time.sleep(0.1)

    def start_stations() -> None:
        for node in NODES:
            background(keep_writing, node)
        time.sleep(3)

    if trigger:
        start_stations()
    accepted = within(PATIENCE, lambda: not plant.qgate("accept-loss", FILE, "--all").returncode)
    require(accepted, "the loss wasn't accepted")
    if not trigger:
        start_stations()
    require(plant.takes(write(2, 40)), "the cell did not go on")
    notes = [it["index"] for it in plant.log("--events") if it["event"] == "loss_accepted"]
    first = min(require(notes, "the loss has no note"))
    early = sum(it["index"] < first for it in plant.log("--register", "41"))
    verdict(early, f"{early} later writes lie before the note at record {first}")
