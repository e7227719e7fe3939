"""The nodes' clocks are a minute apart (control: they agree), and each node takes writes for 15 s.
Then the power fails. By the records' own times, three times as many seconds may lack a signature.

Right: `verify` passes a's folder.
"""

import time
from collections import Counter
from pathlib import Path

from ..case import Expect, require, verdict
from ..power import Hall

BUG = 65
EXPECT = Expect.SOUND
UP_SECONDS = 15
WALL_CLOCK_ONLY = ("FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0")


def run(trigger: bool) -> None:
    found = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    library = require(found, "libfaketime is missing")
    hall, confirmed = Hall(), Counter[str]()
    plant, cut_at = hall.plant, time.monotonic() + UP_SECONDS
    for minutes, node in enumerate(plant.nodes):
        lag = f"FAKETIME=-{minutes if trigger else 0}m"
        hall.start(node, f"LD_PRELOAD={library}", lag, *WALL_CLOCK_ONLY)
    plant.await_health()
    while time.monotonic() < cut_at:
        for node in plant.nodes:
            confirmed[node] += hall.confirms(plant.station(node))
        time.sleep(0.03)
    hall.cut_power()
    require(all(confirmed[node] > 50 for node in plant.nodes), f"too few writes: {confirmed}")
    code = hall.verify()
    verdict(code, f"`verify` of the sound folder exits with {code}")
