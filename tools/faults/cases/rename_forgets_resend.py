"""A command's node dies before the answer. The controller is renamed, and the station then sends
the same frame to another node.

The right result is that the controller carries it out once.
"""

import time

from ..case import Expect, require
from ..retries import LostAnswer

BUG = 234
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    lost = LostAnswer(opens_connection=False)
    if trigger:
        require(lost.plant.edit('name = "oven"', 'name = "kiln"'), "the new name was refused")
        lost.plant.reload()
        time.sleep(2)
    lost.retry(polls_first=False)
