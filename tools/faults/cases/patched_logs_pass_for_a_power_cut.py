"""The nodes' log files are copied, and a write is confirmed within the second. The nodes then lose
power, and the copies are written over the files in place (control: they aren't).

The right result is that the log has that write, that the cell waits for `accept-loss`, or that `state`
isn't certain of the value before it.
"""

import shutil
import time

from ..answers import now
from ..case import Expect, require, shell, verdict
from ..clocks import value_at
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG, EXPECT = 1325, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(settings="deadline_ms = 100")
    memos = plant.folder / "memos"

    def boot() -> None:
        shutil.rmtree(memos, ignore_errors=True)
        for node in NODES:
            plant.start(node, under=["env", f"QGATE_MEMO_DIR={memos}"])

    boot()
    plant.await_health()
    time.sleep(2)
    require(plant.takes(write(1)), "the cell did not start")
    time.sleep(0.3)
    shell("for file in ?/log/*.wal; do cp $file $(echo $file | tr / -); done", cwd=plant.folder)
    require(plant.takes(write(260)), "the write was not confirmed")
    end = now()
    for node in NODES:
        plant.kill(node)
    if trigger:
        patch = "dd if=$copy of=$(echo $copy | tr - /) bs=1M conv=notrunc"
        shell(f"for copy in ?-log-*; do {patch}; done", cwd=plant.folder)
    time.sleep(2)
    boot()
    if not plant.takes(write(3, 7), seconds=20):
        require("accept-loss" in plant.qgate("status", FILE).stdout, "the cell is merely stuck")
        verdict(not trigger, "the cell waits for accept-loss")
    value = value_at(plant, end)
    verdict(value not in (260, None), f"the device held 260, and state gave {value}")
