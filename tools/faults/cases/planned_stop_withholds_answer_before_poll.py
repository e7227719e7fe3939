"""The leader holds a floating address, and is stopped while the controller works on a slow write.
The station then sends a poll, under another transaction id.

The right result is that it gets the write's answer before its connection is closed.
"""

from ..case import Expect
from .planned_stop_withholds_answer import stage

BUG = 471
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    stage(stops=True, polls=trigger)
