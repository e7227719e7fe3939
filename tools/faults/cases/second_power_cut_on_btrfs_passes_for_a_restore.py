"""A hall's three nodes keep their folders on btrfs. The power fails, returns, and fails again while the
nodes are starting: each has prepared its log, and has yet to flush to it (control: the second cut
comes once the plant is healthy). The power then returns for good. Nobody has touched a file.

The right result is that the cells take writes again by themselves, and that no node calls its folder a copy.
"""

import shutil
import time
from pathlib import Path
from signal import SIGSTOP

from ..case import Expect, folder, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import FILE, NODES, PATIENCE, PORT, Plant, cell, controller

BUG, EXPECT = 4059, Expect.SOUND
CELLS = 42


def run(trigger: bool) -> None:
    cells = ""
    for n in range(CELLS):
        Device(address := ("127.0.0.10", 5020 + n))
        cells += cell(f"cell{n}", controllers=controller("plc", address, PORT + n))
    plant, disks = Plant(cells), {node: folder() for node in NODES}
    memos = plant.folder / "memos"
    for disk in disks.values():
        shell(f"truncate -s 400M {disk}.img; mkfs.btrfs -q {disk}.img; mount {disk}.img {disk}")

    def start(node: str) -> None:
        plant.start(node, f"{disks[node]}/data", ["env", f"QGATE_MEMO_DIR={memos}"])

    def start_all() -> None:
        for node in NODES:
            start(node)

    def cut_power() -> None:
        """Each disk keeps what its file system had sent it."""
        for node in NODES:
            plant.signal(node, SIGSTOP)
        for node, disk in disks.items():
            shell(f"cp --sparse=always {disk}.img {disk}.cut")
            plant.kill(node)
            shell(f"""for _ in $(seq 100); do umount -q {disk} && break; sleep 0.1; done
                while losetup -j {disk}.img | grep -q .; do sleep 0.1; done
                mv {disk}.cut {disk}.img; mount {disk}.img {disk}""")
        shutil.rmtree(memos)

    def prepare_log(node: str) -> None:
        log = Path(f"{disks[node]}/data/log")
        earlier = set(log.glob("*.wal"))
        start(node)
        require(within(PATIENCE, lambda: not earlier & set(log.iterdir()), 0), "no new log")
        checkpoint = (log / "checkpoint").stat().st_ino
        within(1, lambda: (log / "checkpoint").stat().st_ino != checkpoint, 0)
        time.sleep(0.01)
        plant.signal(node, SIGSTOP)

    start_all()
    plant.await_health()
    require(plant.takes(write(1)), "the cell takes no write")
    cut_power()

    if trigger:
        for node in NODES:
            prepare_log(node)
    else:
        start_all()
        plant.await_health()
    cut_power()

    start_all()
    works = plant.takes(write(2))
    copies = [it for it in NODES if "is a copy" in (plant.folder / f"{it}.log").read_text()]
    alarms = [it for it in plant.qgate("status", FILE).stdout.splitlines() if "CRITICAL" in it]
    verdict(not works or copies, f"takes writes: {works}; taken for copies: {copies} {alarms}")
