"""Searches, exports, the feed and the witness run while nodes are killed, paused and cut off,
disks stall, and the cell moves.

The right result is that each answer has every write that the controller had received, or says that
it may not, and that nothing sound is called tampered with.
"""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator
from signal import SIGCONT, SIGSTOP

from ..case import Expect, background, require, shell, verdict, within
from ..modbus import Device, write
from ..network import lose
from ..plant import CELL, DEVICE, FILE, PATIENCE, Plant
from ..readers import Readers

BUG = 100
EXPECT = Expect.SOUND
FAULT_SECONDS = 3


def keep_writing(plant: Plant, node: str, values: Iterator[int], done: threading.Event) -> None:
    while not done.wait(0.05):
        with contextlib.suppress(OSError):
            station = plant.station(node)
            with station.sock:
                while not done.wait(0.03) and station.ask(write(next(values)), 1):
                    pass


def cause(plant: Plant, fault: str, nodes: list[str]) -> None:
    hosts = [plant.address(node) for node in nodes]
    for node in nodes:
        if fault == "kill":
            plant.kill(node)
        elif fault == "pause":
            plant.signal(node, SIGSTOP)
        elif fault == "stall":
            shell(f"fsfreeze --freeze {node}", cwd=plant.folder)
    if fault == "cut":
        # Only the peers lose it, so it goes on answering readers from its stale copy.
        ends = itertools.product(("saddr", "daddr"), hosts, ("sport", "dport"))
        lose(*(f"ip {end} {host} th {port} 7400" for end, host, port in ends), on_loopback=True)
    time.sleep(FAULT_SECONDS)
    lose(on_loopback=True)
    for node in nodes:
        if fault == "kill":
            plant.start(node, f"{node}/data")
        elif fault == "pause":
            plant.signal(node, SIGCONT)
        elif fault == "stall":
            shell(f"fsfreeze --unfreeze {node}", cwd=plant.folder)
    plant.await_health()


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant(nodes="abcd")
    for node in plant.nodes:
        make = f"truncate -s 200M {node}.img; mkfs.ext4 -q -b 4096 {node}.img; mkdir {node}"
        shell(f"{make}; mount -o loop {node}.img {node}", cwd=plant.folder)
        plant.start(node, f"{node}/data")
    plant.await_health()
    readers, values, done = Readers(plant, device), itertools.count(1), threading.Event()
    for node in plant.nodes:
        background(keep_writing, plant, node, values, done)
    for kind in ("search", "export", "witness"):
        background(readers.keep_reading, kind)

    for fault in ("kill", "pause", "cut", "stall") if trigger else ():
        for victims in ([0], [1], [1, 2]):
            leader = plant.leader()
            in_order = [leader, *sorted(set("abc") - {leader})]
            cause(plant, fault, [in_order[victim] for victim in victims])
    if trigger:
        require(plant.edit('["a", "b", "c"]', '["d", "b", "c"]'), "the move was refused")
        plant.reload()
        is_moved = within(
            PATIENCE, lambda: not plant.qgate("move", FILE, "--cell", CELL).returncode
        )
        require(is_moved, "the cell did not move")
        plant.await_health()
        cause(plant, "kill", ["b"])
    before = readers.whole.copy()
    kinds = ("search", "export", "witness's round")
    recover = within(PATIENCE, lambda: all(readers.whole[it] > before[it] + 1 for it in kinds))
    done.set()
    readers.finish_feed()
    plant.stop_all()

    folders = [f"{node}/data" for node in ("bcd" if trigger else "abc")]
    verified = plant.qgate("verify", FILE, *folders, "--witness", "heads")
    findings = readers.findings + ["some reader never recovers"] * (not recover)
    findings += [verified.stdout] * (verified.returncode != 0)
    figure = f"{len(device.values())} writes, whole answers {dict(readers.whole)}"
    verdict(findings, f"{figure}, findings {sorted(set(findings))}")
