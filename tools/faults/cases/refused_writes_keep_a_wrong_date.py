"""Node a's clock is an hour slow (control: right), and the other two are right. Node a restarts
while it is cut off from them, and refuses five writes. The cut ends, and they enter the chain.

The right result is that they have their true times there.
"""

from ..case import Expect, verdict
from .lone_start_misdates_refused_writes import refuse_in_a_cut

BUG, EXPECT = 4300, Expect.FAULT


def run(trigger: bool) -> None:
    _, _, error = refuse_in_a_cut(trigger)
    verdict(abs(error) > 1800, f"they are dated {error:.0f} s off")
