"""Another device has the cell's floating address. The nodes start while they can't reach it, but
can reach each other.

The right result is that the device gets all the writes that are sent to its address.
"""

import time

from ..case import Expect
from ..network import lose
from ..squatting import UsedAddress

BUG = 139
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = UsedAddress(is_hidden=trigger)
    lose()
    # This leaves the nodes time to find the device.
    time.sleep(5)
    site.judge(40 if trigger else 5)
