"""Three running nodes are backed up, and 20 writes are confirmed. The disks are lost, and the backups
are restored to new folders without the file `stamp` (control: with it).

The right result is that the cell waits for `accept-loss`, since only 0.4.0 made no stamp.
"""

import shutil

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG = 1325
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant()

    def boot() -> None:
        for node in NODES:
            shutil.rmtree(memo := plant.folder / f"memo-{node}", ignore_errors=True)
            memo.mkdir()
            plant.start(node, under=["env", f"QGATE_MEMO_DIR={memo}"])

    boot()
    require(plant.takes(write(1)), "the cell did not start")
    plant.await_health()
    for node in NODES:
        leave_out = "--exclude stamp" if trigger else ""
        shell(f"tar cf {node}.tar {leave_out} {node} || true", cwd=plant.folder)
    values = range(100, 120)
    require(all(plant.takes(write(value)) for value in values), "a write was not confirmed")
    for node in NODES:
        plant.kill(node)
        shell(f"rm -r {node}; tar xf {node}.tar", cwd=plant.folder)
    boot()
    if not plant.takes(write(3), seconds=15):
        require("accept-loss" in plant.qgate("status", FILE).stdout, "the cell is merely stuck")
        verdict(False, "the cell waits for accept-loss")
    lost = set(values) - {line["values"][0] for line in plant.log()}
    plant.stop_all()
    checked = plant.qgate("verify", FILE, *NODES)
    figure = f"{len(lost)} confirmed writes are gone, and verify gave {checked.returncode}"
    verdict(lost and "LOSS" not in checked.stdout, figure)
