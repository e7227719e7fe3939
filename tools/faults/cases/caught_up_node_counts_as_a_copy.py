"""Node a gets an empty disk and catches up. The power then fails before a has noted that run in its
key folder (control: after), and b loses its disk.

The right result is that the cell goes on with its confirmed write, since two whole disks are left.
"""

import shutil

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG, EXPECT = 2080, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant()
    memos, marks = plant.folder / "memos", plant.folder / "keys" / "a.ran"

    def boot(nodes: str) -> None:
        for node in nodes:
            plant.start(node, under=["env", f"QGATE_MEMO_DIR={memos}"])

    def await_runs(count: int) -> None:
        plant.await_health()
        require(within(20, lambda: marks.read_text().count(" run ") == count), "no run is noted")

    boot(NODES)
    require(plant.takes(write(1)), "the cell did not start")
    await_runs(1)
    plant.kill("a")
    shutil.rmtree(plant.folder / "a")
    before = marks.read_text()
    boot("a")
    await_runs(2)
    for node in NODES:
        plant.kill(node)
    if trigger:
        marks.write_text(before)
    shutil.rmtree(memos)
    shutil.rmtree(plant.folder / "b")
    boot(NODES)
    if not plant.takes(write(2), seconds=20):
        require("accept-loss" in plant.qgate("status", FILE).stdout, "the cell is merely stuck")
        verdict(True, "the cell waits for accept-loss")
    verdict([1] not in [line["values"] for line in plant.log()], "the cell went on")
