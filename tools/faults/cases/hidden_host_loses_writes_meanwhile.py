"""Another device has the cell's floating address, and a blocked link hides it as the nodes start.
One of its stations is on the nodes' side, and writes while the link is still blocked.

The right result is that the cell's controller doesn't get that write.
"""

from ..case import Expect
from ..squatting import UsedAddress

BUG = 139
EXPECT = Expect.FAULT


def run(trigger: bool) -> None:
    UsedAddress(is_hidden=trigger).judge(20 if trigger else 5)
