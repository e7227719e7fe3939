"""A station always sends transaction id 0, keeps two writes to unit 0 open, and takes the answers
by their order. The gate drops the second behind a slow first, and the station then sends a third.

The right result is that it doesn't take the third's confirmation for the second's.
"""

from ..case import Expect
from ..pipelines import judge_pipeline

BUG = 463
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    judge_pipeline(trigger, unit=0, pause=0)
