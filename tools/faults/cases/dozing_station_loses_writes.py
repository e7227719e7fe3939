"""With no fault, a wireless station wakes at every third beacon. It connects anew for each
job, which is a poll and a write of a new value a little later.

The right result is that every write is confirmed.
"""

import itertools
import time
from collections.abc import Iterator

from ..abandoning import Abandoning
from ..case import Expect, shell
from ..modbus import Station, read, write
from ..plant import PORT
from ..wireless import plug_dozing

BUG = 321
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    judge_jobs(Abandoning(), itertools.count(2), trigger)


def judge_jobs(site: Abandoning, values: Iterator[int], trigger: bool) -> None:
    plug_dozing("panel", "10.9.0.22/24", 0.307, 0.02 if trigger else 0.307)
    sources = (f"10.9.0.{number}" for number in range(100, 255))

    def count_lost() -> int:
        source, lost = next(sources), 0
        shell(f"ip address add {source}/24 dev eth0", "panel")
        for wait in (0, 0.1, 0.33, 0.35, 0.4, 0.65):
            panel = Station((site.plant.address("a"), PORT), "panel", source)
            lost += not panel.ask(read(), wait=2)
            time.sleep(wait)
            lost += not panel.ask(write(next(values)), wait=2)
            panel.sock.close()
            time.sleep(0.2)
        return lost

    site.judge_rounds(count_lost)
