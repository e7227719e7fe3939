"""A station that is 160 ms away writes one register every 20 ms, and waits for no answer. Nothing is lost, and nothing
waits in its TCP. (Control: it is 80 ms away.)

The right result is that all run.
"""

import itertools
import time

from ..abandoning import SCREEN
from ..cable import Cable
from ..case import Expect, verdict
from ..modbus import write
from ..send_buffers import Backlogged

BUG, EXPECT = 4398, Expect.FAULT
ROUNDS, WRITES = 4, 150


def run(trigger: bool) -> None:
    site, values, losses = Backlogged(settings="deadline_ms = 50"), itertools.count(2), list[int]()
    Cable(f"{SCREEN}-eth0", one_way=0.08 if trigger else 0.04)
    # Some rounds escape it, and a stall of this machine can spoil one.
    for _ in range(ROUNDS):
        station, sent = site.pipeline(), list(itertools.islice(values, WRITES))
        for value in sent:
            station.send(write(value))
            time.sleep(0.02)
        time.sleep(0.5)
        losses.append(len(set(sent) - set(site.device.values())))
    verdict(
        sum(it > WRITES / 2 for it in losses) > 1, f"of {WRITES} writes, the rounds lost {losses}"
    )
