"""A command has its connection's first id. Its node dies before the answer, and the station sends
the same frame to another node.

The right result is that the controller carries it out once.
"""

from ..case import Expect
from ..retries import LostAnswer

BUG = 91
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    LostAnswer(opens_connection=trigger).retry(polls_first=False)
