"""Two machines run the manual's loop for patching. One asks about b while that is paused (control:
running), and gets a yes. b goes on without a restart, and the other then asks about c.

The right result is that c gets no yes while that of b holds.
"""

import time
from signal import SIGCONT, SIGSTOP

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..patching import gets_a_yes
from ..plant import DEVICE, Plant

BUG, EXPECT = 4410, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    if trigger:
        plant.signal("b", SIGSTOP)
        time.sleep(1)
    require(gets_a_yes(plant, "b"), "b was never allowed to stop")
    first = time.monotonic()
    plant.signal("b", SIGCONT)
    if not gets_a_yes(plant, "c", 15):
        verdict(False, "c had to wait")
    gap = time.monotonic() - first
    plant.stop("b")
    plant.stop("c")
    is_taken = plant.takes(write(1), seconds=2)
    verdict(True, f"c got a yes {gap:.1f} s after b. The cell then took a write: {is_taken}")
