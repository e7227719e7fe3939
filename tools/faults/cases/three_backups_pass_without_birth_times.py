"""The nodes' disks keep no time of birth, like ext4 with inodes of 128 bytes. Each node's folder is
backed up, 20 writes are confirmed, and all three backups are then copied over their folders.

The right result is that the cell waits for `accept-loss`, or still has those writes.
The control has inodes of 256 bytes, which keep that time.
"""

import shutil
from signal import SIGSTOP

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG = 1508
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant()

    def boot() -> None:
        for node in NODES:
            shutil.rmtree(memo := plant.folder / f"memo-{node}", ignore_errors=True)
            memo.mkdir()
            plant.start(node, f"{node}/data", ["env", f"QGATE_MEMO_DIR={memo}"])

    def alike() -> list[str]:
        """The nodes whose stamp is again on the inode that it had at the backup."""
        stated = {it: (plant.folder / f"backup-{it}/stamp").read_text().split()[0] for it in NODES}
        found = {it: (plant.folder / f"{it}/data/stamp").stat().st_ino for it in NODES}
        return [it for it in NODES if int(stated[it]) == found[it]]

    for node in NODES:
        make = f"truncate -s 100M {node}.img; mkfs.ext4 -q -b 4096 -I {128 if trigger else 256}"
        shell(f"{make} {node}.img; mkdir {node}; mount {node}.img {node}", cwd=plant.folder)
    boot()
    require(plant.takes(write(1)), "the cell did not start")
    for node in NODES:
        # The copy fails if the node renames a file meanwhile.
        copy = f"rm -rf backup-{node}; cp -a {node}/data backup-{node}"
        shell(f"for try in 1 2 3 4 5; do {copy} && exit; done; false", cwd=plant.folder)
    values = range(100, 120)
    require(all(plant.takes(write(value)) for value in values), "a write was not confirmed")

    def has_moved_on() -> bool:
        plant.takes(write(2))
        stamps = [(f"backup-{it}/stamp", f"{it}/data/stamp") for it in NODES]
        texts = [{(plant.folder / name).read_text() for name in pair} for pair in stamps]
        return all(len(pair) == 2 for pair in texts) and len(alike()) >= 2

    # Each checkpoint makes a new stamp, and the file system takes turns among a few inodes.
    require(within(100, has_moved_on, 0.5), "the stamps never came back to their inodes")
    for node in NODES:
        plant.signal(node, SIGSTOP)
    same = alike()
    for node in NODES:
        plant.kill(node)
        shell(f"cp -a backup-{node}/. {node}/data/", cwd=plant.folder)
    boot()
    if not plant.takes(write(3), seconds=10):
        require("accept-loss" in plant.qgate("status", FILE).stdout, "the cell is merely stuck")
        verdict(False, "the cell waits for accept-loss")
    lost = set(values) - {line["values"][0] for line in plant.log()}
    status = plant.qgate("status", FILE).returncode
    plant.stop_all()
    checked = plant.qgate("verify", FILE, *[f"{it}/data" for it in NODES])
    verdict(
        lost and "LOSS" not in checked.stdout,
        f"{same} passed for originals; {len(lost)} confirmed writes are gone; "
        f"status gave {status} and verify {checked.returncode}",
    )
