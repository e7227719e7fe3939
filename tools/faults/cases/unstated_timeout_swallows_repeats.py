"""As in `planned_stop_swallows_repeats`, a command of 1.5 s is confirmed, and its station then gives it
again. But the plant file doesn't say how long that station waits, and no fault is then needed.

The right result is that this new command runs. In the control the plant file states the timeout.
"""

from ..case import Expect
from .planned_stop_swallows_repeats import stage

BUG, EXPECT = 4340, Expect.FAULT


def run(trigger: bool) -> None:
    stage(False, lambda _plant, _leader: None, is_stated=not trigger)
