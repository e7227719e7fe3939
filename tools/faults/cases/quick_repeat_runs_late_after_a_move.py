"""A floating address moves by plan, and a station hears of that 60 ms later. Meanwhile its write reaches the
former holder, which has stalled. Its TCP repeats after as little as 40 ms (control: after Linux's usual 200 ms).

The right result is that the write doesn't run after its deadline of 50 ms.
"""

from ..case import Expect
from .stalled_former_holder_runs_late_write import judge_move

BUG, EXPECT = 4011, Expect.SOUND


def run(trigger: bool) -> None:
    judge_move(50, True, 0.06, 0.5, "rto_min 40ms" * trigger)
