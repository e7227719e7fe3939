"""Nodes that restart during an outage forget that another cell had their device meanwhile.

The steps are those of `state_is_certain_of_a_device_that_was_lent`, which is also the control.
"""

from ..case import Expect
from . import state_is_certain_of_a_device_that_was_lent as lending

BUG, EXPECT = 1523, Expect.SOUND
IS_LONG = True


def run(trigger: bool) -> None:
    lending.run(True, restarted="abc" * trigger)
