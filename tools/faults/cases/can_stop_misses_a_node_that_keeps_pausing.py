"""Node c pauses for most of the deadline every five seconds (control: it doesn't), which costs nothing
while a and b are up. An operator keeps asking whether a can stop.

The right result is that the answer stays no, and in the control that it comes to be yes.
"""

import time
from signal import SIGCONT, SIGSTOP

from ..case import Expect, verdict
from ..modbus import Device
from ..patching import gets_a_yes
from ..plant import DEVICE, Plant

BUG, EXPECT = 4073, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    if not trigger:
        verdict(not gets_a_yes(plant, "a"), "a sound cell was asked")
    for count in range(1, 6):
        plant.signal("c", SIGSTOP)
        time.sleep(0.9)
        plant.signal("c", SIGCONT)
        if count < 3:
            time.sleep(4)
        elif gets_a_yes(plant, "a", 4):
            verdict(True, f"a can stop, it says after {count} pauses")
    verdict(False, "the answer stayed no")
