"""A mixer is taken out of the plant file by one revision and put back by the next, so that in
between it could be changed without a record. Afterwards an auditor exports a time within that
absence, and a time that spans all of it. In the control the cell is released for that while, and
the mixer stays listed.

The right result is that `export`, or a search of its file, says that a controller was not guarded,
as a search of the nodes does.
"""

import time

from ..answers import now
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 4055, Expect.SOUND
MIXER = ("127.0.0.11", 5020)
WARNINGS = ("was not guarded", "was released for")


def run(trigger: bool) -> None:
    Device(DEVICE), Device(MIXER)
    mixer = controller("mixer", MIXER, PORT + 1)
    plant = Plant(cell(controllers=controller() + mixer)).start_all()

    def change(old: str, new: str, *release: str) -> None:
        if trigger:
            require(plant.edit(old, new), "the plant file was refused")
            plant.succeed("apply", FILE, "--reason", "work on the mixer")
        else:
            plant.succeed("release", FILE, "--cell", CELL, *release)

    def mark(is_written: bool = True) -> str:
        time.sleep(1.5)
        moment = now()
        require(not is_written or plant.takes(write(1)), "a write was not confirmed")
        plant.succeed("note", FILE, "--cell", CELL, "a round")
        time.sleep(1.5)
        return moment

    def is_silent(start: str, end: str) -> bool:
        times = "--from", start, "--to", end
        nodes = plant.qgate("log", "--plant", FILE, *times).stderr
        require(any(it in nodes for it in WARNINGS), "a search of the nodes has no note")
        export = plant.qgate("export", FILE, "--cell", CELL, *times)
        require(export.returncode == 0 and '"seal"' in export.stdout, "there is no sealed export")
        (plant.folder / "export").write_text(export.stdout)
        search = plant.qgate("log", "export", "--plant", FILE)
        return not any(it in export.stderr + search.stderr for it in WARNINGS)

    plant.succeed("apply", FILE, "--reason", "the first")
    require(plant.takes(write(1), port=PORT + 1), "the mixer took no write")
    before = mark()
    change(mixer, "# away\n")
    first, second = mark(trigger), mark(trigger)
    change("# away\n", mixer, "--undo")
    mark()
    after = mark()

    silent = {"within": is_silent(first, second), "across": is_silent(before, after)}
    verdict(any(silent.values()), f"sealed exports that say nothing of the lapse: {silent}")
