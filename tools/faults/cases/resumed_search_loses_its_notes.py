"""A search that goes on from another node loses the notes of the block in which the first one failed.

A cell is released and guarded again, and then takes 3,000 writes. `qgate log` is read slowly, as by
a pager or over a slow link, and meanwhile the nodes are killed and restarted one at a time. All lines come.
The right result is that the search still notes the release. The control restarts no node.
"""

import os
import struct
import subprocess
from pathlib import Path

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, NODES, Plant

BUG = 1515
EXPECT = Expect.SOUND
WRITES = 3000


def run(trigger: bool) -> None:
    # Only in this case's own network. A slow link has as little under way.
    for name in ("tcp_rmem", "tcp_wmem"):
        Path("/proc/sys/net/ipv4", name).write_text("4096 65536 65536")
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(1)), "no first write")
    plant.succeed("release", FILE, "--cell", CELL)
    plant.succeed("release", FILE, "--cell", CELL, "--undo")
    require(plant.takes(write(2)), "no write after the release")
    station = plant.station()
    for value in range(WRITES):
        pdu = struct.pack(">BHHB100H", 16, 100, 100, 200, *[value] * 100)
        require(station.ask(pdu), "a write was lost")

    command = [os.environ["QGATE"], "log", "--plant", FILE, "--format", "jsonl"]
    search = subprocess.Popen(
        command, cwd=plant.folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    out, err = require(search.stdout, "no pipe"), require(search.stderr, "no pipe")
    lines = [out.readline() for _ in range(10)]
    for node in NODES if trigger else "":
        plant.kill(node)
        plant.start(node)
        plant.await_health()
    lines += out.readlines()
    notes = err.read()
    require(search.wait() == 0 and len(lines) >= WRITES + 2, f"the search failed: {notes}")
    verdict("released" not in notes, f"exit 0, {len(lines)} lines, notes: {notes.strip()!r}")
