"""A retrofit's three machines lose their power, and the one that held the oven's address doesn't come
back (control: it does). The other two boot and hear each other, and must refuse writes.

The right result is that a screen, which knows only the oven's address, reads again.
"""

import shutil
from signal import SIGSTOP

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, read, write
from ..plant import FLOOR, NODES, PATIENCE
from ..retrofit import PLACES, retrofit
from ..stale import ask, holder

BUG, EXPECT = 4051, Expect.SOUND
OVEN = PLACES["oven"]


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    memos = plant.folder / "memos"
    boot = ["env", f"QGATE_MEMO_DIR={memos}"]
    for node in NODES:
        plant.start(node, under=boot)
    plant.await_health()
    require(within(PATIENCE, lambda: ask(OVEN, write(1))), "the cell took no write")
    lost = holder(plant, OVEN[0])
    # A node's disk hears of a commit only with a later flush.
    require(within(PATIENCE, lambda: ask(OVEN, write(2))), "the cell took no write")

    for node in NODES:
        plant.signal(node, SIGSTOP)
    for node in NODES:
        plant.kill(node)
    shutil.rmtree(memos)
    shell("ip neigh flush all", FLOOR)
    shell(f"ip link set {lost}-eth0 {'down' if trigger else 'up'}")
    for node in NODES:
        if node != lost or not trigger:
            plant.start(node, under=boot)

    reads = within(40, lambda: ask(OVEN, read()) is not None)
    verdict(not reads, f"the screen reads: {reads}")
