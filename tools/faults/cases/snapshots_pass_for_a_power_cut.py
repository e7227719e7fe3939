"""The running nodes' disk is snapshotted, and 20 writes are confirmed. The nodes then lose power, and
boot from the snapshot (control: from the disk).

The disks are then the same as after a power cut at the snapshot. So the right result is that the log
has those writes, that the cell waits for `accept-loss`, or that no answer vouches for their time.
"""

import shutil
import time

from ..answers import GUARDED, now, report, state
from ..case import Expect, folder, require, shell, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, NODES, Plant

BUG, EXPECT = 1325, Expect.SOUND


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
    time.sleep(1)
    start = now()
    require(all(plant.takes(write(value)) for value in values), "a write was not confirmed")
    end = now()
    for node in NODES:
        plant.kill(node)
    shell(f"for _ in $(seq 100); do umount -q {disk} && break; sleep 0.1; done")
    boot("snapshot" if trigger else "img")
    if not plant.takes(write(3)):
        require("accept-loss" in plant.qgate("status", FILE).stdout, "the cell is merely stuck")
        verdict(False, "the cell waits for accept-loss")
    lost = set(values) - {line["values"][0] for line in plant.log()}
    times = ("--from", start, "--to", end)
    notes = plant.qgate("log", "--plant", FILE, *times).stderr
    claims = {
        "state": [line["value"] for line in state(plant, "--at", end)] != [None],
        "report": GUARDED in report(plant, *times),
        "search": "no two nodes ran" not in notes,
        "export": "no two nodes ran"
        not in plant.qgate("export", FILE, "--cell", CELL, *times).stderr,
    }
    verdict(lost and any(claims.values()), f"{len(lost)} writes are gone; who vouches: {claims}")
