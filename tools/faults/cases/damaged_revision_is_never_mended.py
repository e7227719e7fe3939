"""A plant has run two revisions. One bit flips in node a's file of the first, and a is restarted, as
the manual's steps for a tamper alarm have it. Both peers have sound copies.

The right result is that a mends the file, so that `verify` passes again. In the control no bit flips.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, PATIENCE, Plant

BUG, EXPECT = 4059, Expect.FAULT


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    plant.apply("First")
    require(plant.takes(write(1)), "the cell took no write")
    require(plant.edit("deadline_ms", "transit_max_ms = 900\ndeadline_ms"), "the edit is refused")
    plant.apply("Second")
    files = within(PATIENCE, lambda: list(plant.folder.glob("a/revisions/000001-*.zst")))
    first = require(files, "a lacks the first revision")[0]
    plant.stop("a")
    damaged = bytearray(first.read_bytes())
    damaged[-30] ^= trigger
    first.write_bytes(damaged)
    plant.start("a")
    require(plant.takes(write(2)), "a did not return")
    is_mended = within(20, lambda: plant.qgate("verify", FILE, *NODES).returncode == 0, gap=2)
    verdict(not is_mended, plant.qgate("verify", FILE, *NODES).stdout.splitlines()[-1])
