"""As in `planned_stop_swallows_repeats`, a command of 1.5 s is confirmed across a planned stop, and its
station then gives it again. But the plant file doesn't say how long that station waits.

The right result is that this new command runs. In the control the plant file states the timeout.
"""

from signal import SIGTERM

from ..case import Expect
from .planned_stop_swallows_repeats import stage

BUG, EXPECT = 4340, Expect.FAULT


def run(trigger: bool) -> None:
    stage(True, lambda plant, leader: plant.signal(leader, SIGTERM), is_stated=not trigger)
