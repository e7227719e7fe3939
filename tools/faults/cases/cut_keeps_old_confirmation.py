"""A station always sends transaction id 0. Its cable is cut as the controller carries out "set 100",
so the confirmation stays in the node's TCP. It gives up, and sends "set 200".

The right result is that it takes no confirmation for that of "set 200", unless that has run.
"""

from ..abandoning import Abandoning
from ..case import Expect

BUG = 371
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    site.judge_two_writes(site.screen_without_ids("a"), 0, trigger)
