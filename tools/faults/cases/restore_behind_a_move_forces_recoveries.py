"""A cell is archived, and moves from a to d. All three disks are lost, and it goes on from the
archive. Later d is down, and b's program is restarted, with no reboot.

The right result is that b takes part at once, as its boot memo allows, so that b and c take writes.
In the control the archive is made after the move.
"""

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG = 1514
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(nodes="abcd").start_all()

    def archive() -> None:
        require(plant.takes(write(1), "b"), "the cell took no write")
        require(within(30, lambda: plant.log()[-1]["signed"]), "the write was not signed")
        plant.stop("b")
        shell("mkdir archive; touch archive/qgate-archive", cwd=plant.folder)
        plant.succeed("archive", FILE, "b", "--to", "archive")
        plant.start("b")
        plant.await_health()

    if trigger:
        archive()
    require(plant.edit('["a", "b", "c"]', '["d", "b", "c"]'), "the move was refused")
    plant.succeed("apply", FILE, "--reason", "Move")
    plant.succeed("move", FILE, "--cell", CELL)
    plant.succeed("apply", FILE, "--reason", "Moved")
    if not trigger:
        archive()
    for node in "bcd":
        plant.kill(node)
    for node in "bcd":
        history = f"{node}/history"
        shell(f"rm -r {node}; mkdir -p {history}; cp -r archive/{CELL} {history}", cwd=plant.folder)
        plant.start(node)
    is_accepted = within(30, lambda: plant.qgate("accept-loss", FILE, "--all").returncode == 0)
    require(is_accepted and plant.takes(write(2), "b"), "the restored cell took no write")
    require(all(plant.takes(write(it), "b") for it in range(100, 200)), "a write was lost")
    plant.await_health()

    plant.stop("d")
    require(plant.takes(write(3), "b"), "b and c took no write")
    plant.stop("b")
    plant.start("b")
    takes = plant.takes(write(4), "c", 20)
    status = " ".join(plant.qgate("status", FILE).stdout.split())
    verdict(not takes, f"writes {'resumed' if takes else 'were refused for 20 s'}: {status[:150]}")
