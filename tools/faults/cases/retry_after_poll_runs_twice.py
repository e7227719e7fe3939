"""A command's node dies before the answer. The station connects to another node, polls, and then
sends the same frame again.

The right result is that the controller carries it out once.
"""

from ..case import Expect
from ..retries import LostAnswer

BUG = 91
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    LostAnswer(opens_connection=False).retry(polls_first=trigger)
