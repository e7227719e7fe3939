"""A write that never happened is added to the end of one node's history. That node and a sound one
start, while the third stays down.

The right result is that the sound node doesn't take the write into its own chain.
"""

import time

from ..case import Expect, verdict
from ..forgery import INVENTED, forge, stopped_cell, values
from ..modbus import write
from ..plant import FILE

BUG = 47
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = stopped_cell()
    if trigger:
        forge(plant, "a")
    plant.start("a")
    plant.start("b")
    plant.takes(write(2), "b", 8)
    time.sleep(3)
    plant.kill("a")
    plant.kill("b")
    held, status = values(plant, "b"), plant.qgate("verify", FILE, "b").returncode
    verdict(INVENTED in held, f"the sound node holds {held}, and `verify` exits with {status}")
