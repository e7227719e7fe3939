"""All three disks are lost, and the cell is restored from its archive. The manual then says to start
the nodes, and to run `qgate accept-loss`. The package's unit has `Type=notify` and no time limit, so
`systemctl start` returns only once the node says that it is ready.

The right result is that each start ends, or that its status names `accept-loss`. The control restarts
the nodes on their own data folders.
"""

import shutil
import socket

from ..case import Expect, background, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, NODES, PATIENCE, Plant

BUG, EXPECT = 4077, Expect.FAULT


def listen(manager: socket.socket, said: list[str]) -> None:
    while True:
        said += manager.recv(4096).decode().splitlines()


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(1)), "no write passes")
    archive = plant.folder / "archive"
    archive.mkdir()

    def is_archived() -> bool:
        plant.qgate("archive", FILE, "a", "--to", "archive")
        return "= 1" in plant.qgate("log", "archive").stdout

    require(within(PATIENCE, is_archived, 1), "the archive lacks the write")
    plant.stop_all()
    said: dict[str, list[str]] = {node: [] for node in NODES}
    for node in NODES:
        if trigger:
            shutil.rmtree(plant.folder / node)
            shutil.copytree(archive / CELL, plant.folder / node / "history" / CELL)
        manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        manager.bind(path := str(plant.folder / f"{node}.notify"))
        background(listen, manager, said[node])
        plant.start(node, under=["env", f"NOTIFY_SOCKET={path}"])

    def has_settled() -> bool:
        done = plant.qgate("status", FILE)
        return all(said.values()) and (done.returncode == 0 or "accept-loss" in done.stdout)

    def stuck() -> list[str]:
        return [
            it[-1] for it in said.values() if "READY=1" not in it and "accept-loss" not in it[-1]
        ]

    require(within(PATIENCE, has_settled), "the nodes neither serve nor wait for an operator")
    within(8, lambda: not stuck())
    verdict(stuck(), f"starts that have neither ended nor named the cure: {stuck()}")
