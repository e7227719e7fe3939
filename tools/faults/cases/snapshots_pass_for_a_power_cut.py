"""The running nodes' disk is snapshotted, and 20 writes are confirmed. The nodes then lose power, and
boot from the snapshot (control: from the disk).

The right result is that the log has those writes, or that the cell waits for `accept-loss`.
"""

import shutil

from ..case import Expect, folder, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG, EXPECT = 1325, Expect.FAULT


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant, disk = Plant(), folder()
    memos = plant.folder / "memos"

    def boot(image: str) -> None:
        shutil.rmtree(memos, ignore_errors=True)
        shell(f"mount {disk}.{image} {disk}")
        for node in NODES:
            plant.start(node, f"{disk}/{node}", ["env", f"QGATE_MEMO_DIR={memos}"])

    shell(f"truncate -s 400M {disk}.img; mkfs.ext4 -q {disk}.img")
    boot("img")
    require(plant.takes(write(1)), "the cell did not start")
    plant.await_health()
    shell(f"fsfreeze -f {disk}; cp {disk}.img {disk}.snapshot; fsfreeze -u {disk}")
    values = range(100, 120)
    require(all(plant.takes(write(value)) for value in values), "a write was not confirmed")
    for node in NODES:
        plant.kill(node)
    shell(f"for _ in $(seq 100); do umount -q {disk} && break; sleep 0.1; done")
    boot("snapshot" if trigger else "img")
    if not plant.takes(write(3)):
        require("accept-loss" in plant.qgate("status", FILE).stdout, "the cell is merely stuck")
        verdict(False, "the cell waits for accept-loss")
    lost = set(values) - {line["values"][0] for line in plant.log()}
    verdict(lost, f"{len(lost)} confirmed writes are gone")
