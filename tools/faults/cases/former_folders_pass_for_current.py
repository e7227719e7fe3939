"""Each node gets a larger disk in turn: its folder is copied there, and that disk is mounted over
the old folder. 20 writes are confirmed. After a power cut the nodes start before those mounts.

The right result is that the cell waits, or still has those writes. In the control the mounts stay.
"""

import shutil
from signal import SIGSTOP

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG = 1509
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant()

    def boot(node: str) -> None:
        shutil.rmtree(memo := plant.folder / f"memo-{node}", ignore_errors=True)
        memo.mkdir()
        plant.start(node, under=["env", f"QGATE_MEMO_DIR={memo}"])

    for node in NODES:
        boot(node)
    require(plant.takes(write(1)), "the cell did not start")
    for node in NODES:
        plant.stop(node)
        shell(f"cp -a {node} large-{node}; mount --bind large-{node} {node}", cwd=plant.folder)
        boot(node)
        plant.await_health()
    values = range(100, 120)
    require(all(plant.takes(write(value)) for value in values), "a write was not confirmed")
    for node in NODES:
        plant.signal(node, SIGSTOP)
    for node in NODES:
        plant.kill(node)
    for node in NODES:
        if trigger:
            shell(f"umount {node}", cwd=plant.folder)
        boot(node)
    if not plant.takes(write(2), seconds=15):
        verdict(not trigger, "the cell waits")
    lost = set(values) - {line["values"][0] for line in plant.log()}
    plant.await_health()
    plant.stop_all()
    checked = plant.qgate("verify", FILE, *NODES)
    verdict(
        lost and "LOSS" not in checked.stdout,
        f"{len(lost)} confirmed writes are gone; status gave 0 and verify {checked.returncode}",
    )
