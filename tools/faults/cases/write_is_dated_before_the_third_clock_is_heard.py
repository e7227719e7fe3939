"""The power fails. Node a returns with a clock that is a day fast (control: right), and node b with
a right one, and both wait for c. After 10 s, c returns too, while stations keep writing through a.
All of this happens twice.

The right result is that each write which is sent once the cell serves has its true time in the log.
"""

import time

from ..case import Expect, folder, require, verdict
from ..clocks import Clock, seconds
from ..modbus import Device, write
from ..plant import DEVICE, NODES, Plant

BUG, EXPECT = 2262, Expect.SOUND


def run(trigger: bool) -> None:
    device, clock = Device(DEVICE), Clock(86_400 * trigger)
    plant = Plant(settings="deadline_ms = 100").start_all()
    stations, later = [], set()
    for away in (10, 10.5):
        for node in NODES:
            plant.kill(node)
        memos = ["env", f"QGATE_MEMO_DIR={folder()}"]
        plant.start("a", under=[*memos, *clock.under])
        plant.start("b", under=memos)
        time.sleep(away)
        before = len(device.values())
        plant.start("c", under=memos)
        for _ in range(60):
            stations.append(plant.station())
            if len(device.values()) > before + 1:
                later.add(len(stations))
            stations[-1].send(write(len(stations)))
            time.sleep(0.05)
        require(plant.takes(write(0)), "the cell did not return")
    lines = [it for it in plant.log() if it["values"][0] in later]
    wrong = [it for it in lines if seconds(it) > time.time() + 1]
    verdict(wrong, f"{len(wrong)} of {len(lines)} writes are misdated")
