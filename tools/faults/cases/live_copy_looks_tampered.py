"""A running node's folder is copied, its log first and its history some seconds later.

The right result is that `qgate verify` doesn't report the sound copy as tampered with.
"""

import time

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant

BUG = 126
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    if not trigger:
        plant.stop("a")
    shell("mkdir copy; cp -r a/owner a/roster a/log copy", cwd=plant.folder)
    require(plant.takes(write(2), "b"), "the cell took no write during the copy")
    time.sleep(4)
    shell("cp -r a/history copy", cwd=plant.folder)
    done = plant.qgate("verify", FILE, "copy")
    verdict(done.returncode == 1, " ".join((done.stdout + done.stderr).split()))
