"""A node's first `qgate archive` runs while a share that /etc/fstab lists isn't mounted.

The right result is a refusal, with nothing copied, and a copy once the share is mounted.
"""

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, PATIENCE, Plant

BUG = 180
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    share = plant.folder / "the share"
    share.mkdir()
    (plant.folder / "the link").symlink_to(share)
    table = plant.folder / "fstab"
    table.touch()
    shell("mount --bind fstab /etc/fstab", cwd=plant.folder)

    def archive() -> int:
        return plant.qgate("archive", FILE, "a", "--to", share.name).returncode

    for name in ("the\\040share", "the\\040link/"):
        table.write_text(f"#old {plant.folder} nfs\nshare {plant.folder}/{name} tmpfs rw 0 0\n")
        if trigger and (status := archive()) != 2:
            verdict(True, f"`archive` exits with {status} on the bare mount point {name}")
    require(not any(share.iterdir()), "the refused run left files")
    shell("mount share", cwd=plant.folder)
    is_filled = within(PATIENCE, lambda: archive() == 0 and (share / CELL).exists())
    verdict(not is_filled, f"the mounted share {'gets' if is_filled else 'lacks'} the records")
