"""A node's first `qgate archive --keep-days` runs while the share isn't mounted.

The right result is that the node or the share has the first segment once the share is mounted.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, shell, verdict, within
from ..modbus import write
from ..plant import CELL, FILE, NODES, PATIENCE, Plant, cell, controller

BUG = 16
EXPECT = Expect.SOUND
IS_LONG = True
SEGMENT = f"{CELL}/{0:016}.seg"
EXCEPTION_BYTES = 9
BATCH = 256


def flood(plant: Plant) -> None:
    """No controller runs, so each write is logged, dropped and answered with an exception."""
    frames = b"".join(Frame(number, 1, write(number)).encode() for number in range(BATCH))
    while plant.processes:
        with contextlib.suppress(OSError), plant.station().sock as sock:
            sock.settimeout(1)
            replies = sock.makefile("rb")
            sock.sendall(frames)
            while replies.read(EXCEPTION_BYTES * BATCH):
                sock.sendall(frames)


def run(trigger: bool) -> None:
    cells = cell(controllers=controller(settings='on_drop = "exception"'))
    plant = Plant(cells, "deadline_ms = 50")
    for node in NODES:
        plant.start(node)
    segment = plant.folder / "a/history" / SEGMENT
    require(within(PATIENCE, segment.parent.exists), "the cell did not start")
    plant.leader()
    for _ in range(16):
        background(flood, plant)
    following = segment.with_stem(f"{1 << 20:016}")
    require(within(240, following.exists), "the chain did not fill a segment")
    time.sleep(3)
    plant.stop_all()

    mount = "mount -t tmpfs share share"
    shell("mkdir share" if trigger else f"mkdir share; {mount}", cwd=plant.folder)
    done = plant.qgate("archive", FILE, "a", "--to", "share", "--keep-days", "0")
    if trigger:
        shell(mount, cwd=plant.folder)
    is_archived = (plant.folder / "share" / SEGMENT).exists()
    require(trigger or is_archived, f"nothing was archived: {done.stderr}")
    require(trigger or not segment.exists(), f"nothing was released: {done.stderr}")
    copies = segment.exists() + is_archived
    verdict(not copies, f"`archive` exits with {done.returncode}, and leaves {copies} copies")
