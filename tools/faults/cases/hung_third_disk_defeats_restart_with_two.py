"""With `restart_with_two_after_s = 2`, c's disk hangs for good, and b later reboots.

The right result is that a and b go on by themselves. In the control, c is dead instead.
"""

import shutil
import time

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG = 1512
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(settings="deadline_ms = 1000\nrestart_with_two_after_s = 2")
    shell(
        "truncate -s 100M c.img; mkfs.ext4 -qb 4096 c.img; mkdir c; mount c.img c", cwd=plant.folder
    )

    def boot(node: str) -> None:
        shutil.rmtree(memo := plant.folder / f"memo-{node}", ignore_errors=True)
        memo.mkdir()
        plant.start(node, under=["env", f"QGATE_MEMO_DIR={memo}"])

    for node in NODES:
        boot(node)
    require(plant.takes(write(1)), "the cell did not start")
    time.sleep(3)
    if trigger:
        shell("fsfreeze -f c", cwd=plant.folder)
    else:
        plant.kill("c")
    try:
        went_on = plant.takes(write(2))
        plant.kill("b")
        boot("b")
        takes = plant.takes(write(3), seconds=20)
        status = " ".join(plant.qgate("status", FILE).stdout.split())
    finally:
        shell("fsfreeze -u c || true", cwd=plant.folder)
    require(went_on, "two nodes took no write")
    plant.await_health()
    verdict(not takes, f"writes {'resumed' if takes else 'were refused for 20 s'}: {status[:500]}")
