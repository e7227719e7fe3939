"""A station has an id for each of its messages, and gives a slow command. The leader is paused for
a moment under that, and the command is confirmed all the same. The station then gives it again.

The right result is that this new command runs.
"""

import threading
from signal import SIGCONT, SIGSTOP

from ..case import Expect
from ..plant import Plant
from .planned_stop_swallows_repeats import stage

BUG = 477
EXPECT = Expect.SOUND


def pause(plant: Plant, leader: str) -> None:
    plant.signal(leader, SIGSTOP)
    threading.Timer(0.9, plant.signal, [leader, SIGCONT]).start()


def run(trigger: bool) -> None:
    stage(trigger, pause)
