"""A sector can't be read in each of the small files that a node keeps beside its log.

The right result is that the node starts, or calls the file damaged and starts once it is replaced.
"""

import mmap
import os
from pathlib import Path

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device
from ..plant import DEVICE, PATIENCE, Plant

BUG = 176
EXPECT = Expect.SOUND
# The files that a node doesn't always have. The first line of each is unlike any other sector.
SAMPLES = {"released": "1234567 no-such-cell\n", "rules.owed": "no-such-cell 0 a rule changed\n"}


def spoil(file: Path, image: Path) -> None:
    """Changes the file below btrfs, which then fails each read as a disk does with a bad sector."""
    start = file.read_bytes()[:4096]
    shell(f"sync -f {file}")
    with open(image, "r+b") as disk, mmap.mmap(disk.fileno(), 0) as content:
        at = -1
        while (at := content.find(start, at + 1)) >= 0:
            content[at] ^= 1
    with open(file, "rb") as cached:
        os.posix_fadvise(cached.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    shell(f"! cat {file}")


def starts(plant: Plant) -> bool:
    plant.start("c", "disk/c")
    process = plant.processes["c"]
    within(PATIENCE, lambda: process.poll() is not None or plant.is_healthy())
    is_running = process.poll() is None
    plant.stop("c")
    return is_running


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant()
    make = "truncate -s 200M image; mkfs.btrfs -q image; mkdir disk"
    shell(f"{make}; mount -o loop,max_inline=0 image disk", cwd=plant.folder)
    plant.start("a")
    plant.start("b")
    require(starts(plant), "the node did not start on a sound disk")
    uncured = []
    for name in ["known-keys", "roster", *SAMPLES]:
        file = plant.folder / "disk/c" / name
        if name in SAMPLES:
            file.write_text(SAMPLES[name])
        if trigger:
            spoil(file, plant.folder / "image")
        is_named = starts(plant) or f"{name} is damaged" in (plant.folder / "c.log").read_text()
        file.unlink()
        if not (starts(plant) and is_named):
            uncured.append(name)
    verdict(uncured, f"the files for which the node names no cure are {uncured}")
