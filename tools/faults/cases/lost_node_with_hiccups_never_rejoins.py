"""A lost node whose disk is only slow must be let back, or the next fault stops the cell.

c's disk pauses for 0.6 s in every 0.8 s, though not in the control, and c also serves a busy cell.
Its cable is pulled and b reboots, so a and b go on. The cable returns, and later b is killed.
"""

import contextlib
import fcntl
import os
import shutil
import threading
import time

from ..case import Expect, background, require, shell, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, Plant, cell, controller

BUG = 1512
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    cells = cell(controllers=controller(address=NETWORK_DEVICE))
    cells += cell("weld", "dec", controllers=controller("press", ("10.9.0.10", 503), 6002))
    plant = Plant(cells, nodes="abcde", settings="restart_with_two_after_s = 2", on_network=True)
    plug("oven", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "oven")
    Device(("10.9.0.10", 503), "oven")
    shell(
        "truncate -s 100M c.img; mkfs.ext4 -qb 4096 c.img; mkdir c; mount c.img c", cwd=plant.folder
    )

    def boot(node: str) -> None:
        shutil.rmtree(memo := plant.folder / f"memo-{node}", ignore_errors=True)
        memo.mkdir()
        plant.start(node, under=["env", f"QGATE_MEMO_DIR={memo}"])

    def hiccups() -> None:
        require(os.path.ismount(plant.folder / "c"), "no loop mount")
        disk = os.open(plant.folder / "c", os.O_RDONLY)
        while trigger and not over.is_set():
            fcntl.ioctl(disk, 0xC0045877)  # FIFREEZE
            time.sleep(0.6)
            fcntl.ioctl(disk, 0xC0045878)  # FITHAW
            time.sleep(0.2)

    def load() -> None:
        station = plant.station("d", 6002)
        with contextlib.suppress(OSError):
            for value in range(2000):
                station.send(write(value, 5))
                time.sleep(0.05)

    for node in plant.nodes:
        boot(node)
    require(plant.takes(write(1)), "the cell did not start")
    plant.await_health()
    background(load)
    over = threading.Event()
    (thread := threading.Thread(target=hiccups)).start()
    try:
        time.sleep(5)
        shell("ip link set c-eth0 down")
        plant.kill("b")
        boot("b")
        went_on = plant.takes(write(2), seconds=20)
        shell("ip link set c-eth0 up")

        def status() -> str:
            return " ".join(plant.qgate("status", FILE).stdout.split())

        rejoined = within(30, lambda: "declared lost" not in status(), 1)
        time.sleep(5)
        plant.kill("b")
        takes = plant.takes(write(3), seconds=15)
        after = status()
    finally:
        over.set()
        thread.join()
    require(went_on, "two did not go on")
    verdict(not takes, f"c rejoined: {rejoined}; a and c take writes: {takes}; {after[:500]}")
