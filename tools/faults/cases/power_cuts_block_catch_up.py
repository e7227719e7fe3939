"""Two power cuts under steady writes, each 17 s after a start, leave over 30 busy seconds whose
signatures may not be flushed (control: the nodes are only killed). Then c dies and b loses its disk.

Right: after `declare-lost`, b accepts a's history and the cell takes writes.
"""

import shutil
import time

from ..case import Expect, require, verdict, within
from ..modbus import write
from ..plant import FILE, PATIENCE
from ..power import Hall

BUG = 65
EXPECT = Expect.SOUND
IS_LONG = True
UP_SECONDS = 16.8
SEALING_SECONDS = 20


def run(trigger: bool) -> None:
    hall, busy = Hall(), set()
    plant = hall.plant
    for _ in range(2):
        cut_at = time.monotonic() + UP_SECONDS
        for node in plant.nodes:
            hall.start(node)
        plant.await_health()
        while time.monotonic() < cut_at:
            if hall.confirms(plant.station()):
                busy.add(int(time.time()))
            time.sleep(0.02)
        hall.cut_power(loses_cache=trigger)
    require(busy, "the cell took no write")
    shutil.rmtree(plant.folder / "b")
    hall.start("a")
    time.sleep(SEALING_SECONDS)
    plant.stop("a")
    for node in "ab":
        hall.start(node)
    order = ("declare-lost", FILE, "--node", "c", "--accept-loss")
    require(within(PATIENCE, lambda: plant.qgate(*order).returncode == 0), "c can't be given up")
    works = plant.takes(write(1, register=1))
    verdict(not works, f"after {len(busy)} busy seconds, the cell takes writes: {works}")
