"""In a plant that has had no `qgate apply`, a mixer is taken out of the plant file and put back,
each with a reload of the nodes. An auditor then searches all the writes of a time that spans that
absence. In the control both changes are applied as revisions.

The right result is a note that a controller was not guarded, or at least that the controllers
changed.
"""

import time

from ..answers import now
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 4055, Expect.SOUND
MIXER = ("127.0.0.11", 5020)


def run(trigger: bool) -> None:
    Device(DEVICE), Device(MIXER)
    mixer = controller("mixer", MIXER, PORT + 1)
    plant = Plant(cell(controllers=controller() + mixer)).start_all()

    def change(old: str, new: str) -> None:
        require(plant.edit(old, new), "the plant file was refused")
        if trigger:
            plant.reload()
        else:
            plant.succeed("apply", FILE, "--reason", "work on the mixer")
        time.sleep(3)

    change(mixer, mixer)
    start = now()
    require(plant.takes(write(1), port=PORT + 1), "the mixer took no write")
    change(mixer, "# away\n")
    require(not plant.takes(write(2), seconds=1, port=PORT + 1), "the mixer is still served")
    require(plant.takes(write(2)), "the oven took no write")
    change("# away\n", mixer)
    require(plant.takes(write(3), port=PORT + 1), "the mixer did not come back")
    time.sleep(2)

    search = plant.qgate("log", "--plant", FILE, "--from", start, "--to", now())
    is_silent = search.returncode == 0 and "note:" not in search.stderr
    verdict(
        is_silent, f"exit code {search.returncode}, and the notes are {search.stderr.strip()!r}"
    )
