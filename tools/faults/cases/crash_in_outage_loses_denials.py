"""The last node of a cell has refused more writes than it keeps whole. A host that may not write
then sends 400, and the node is killed.

The right result is that the chain counts them once the quorum is back, as behind a short backlog.
"""

import time

from ..case import Expect
from ..denials import DENIED, RULES, deny_and_end, judge_count, pipeline
from ..modbus import Device
from ..plant import DEVICE, Plant, cell

BUG = 1220
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(cell() + RULES).start_all()
    plant.stop("b")
    plant.stop("c")
    station, refused = plant.station(), range(1200 if trigger else 200)
    pipeline(station, refused)
    time.sleep(3)
    deny_and_end(plant, is_killed=True)
    judge_count(plant, len(refused) + len(DENIED))
