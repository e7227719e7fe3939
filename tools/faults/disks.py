"""Nodes on disks of their own, which can be frozen."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from .case import folder, shell
from .plant import Plant


def start_on_disk(plant: Plant, node: str) -> Path:
    """Returns where the disk is mounted."""
    disk = folder()
    shell(f"truncate -s 400M {disk}.img; mkfs.ext4 -q {disk}.img; mount {disk}.img {disk}")
    plant.start(node, f"{disk}/data")
    return disk


@contextlib.contextmanager
def frozen(disks: list[Path]) -> Iterator[None]:
    shell("; ".join(f"fsfreeze -f {disk}" for disk in disks))
    try:
        yield
    finally:
        shell("; ".join(f"fsfreeze -u {disk}" for disk in disks))
