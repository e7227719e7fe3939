"""A station always sends transaction id 0, keeps two writes open, and takes the confirmations by
their order. The gate drops the second behind a slow first, and a moment later the station sends a third.

The right result is that it doesn't take the third's confirmation for the second's.
"""

from ..case import Expect
from ..pipelines import judge_pipeline

BUG = 463
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    judge_pipeline(trigger, unit=1, pause=0.3)
