"""After a power cut, two nodes go on by themselves under `restart_with_two_after_s`.

The right result is that a search's note names no operator, since none has acted.
"""

import shutil
import time
from signal import SIGSTOP

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG, EXPECT = 1394, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(settings="deadline_ms = 5000\nrestart_with_two_after_s = 2")

    def boot(nodes: str) -> None:
        for node in nodes:
            shutil.rmtree(memo := plant.folder / f"memo-{node}", ignore_errors=True)
            memo.mkdir()
            plant.start(node, under=["env", f"QGATE_MEMO_DIR={memo}"])

    boot(NODES)
    plant.await_health()
    require(plant.takes(write(1)), "the cell did not start")
    time.sleep(3)
    for node in NODES:
        plant.signal(node, SIGSTOP)
    for node in NODES:
        plant.kill(node)
    boot("ab" if trigger else NODES)
    require(plant.takes(write(2)), "the cell did not go on")
    note = plant.qgate("log", "--plant", FILE).stderr.strip()
    verdict("operator" in note, f"the search says: {note!r}")
