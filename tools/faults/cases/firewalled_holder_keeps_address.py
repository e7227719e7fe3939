"""A filter keeps a station's TCP from the holder of its floating address, and lets ARP through.

The right result is that the station is served by another node.
"""

from ..case import Expect
from .unheard_holder_keeps_address import lose_at_holder

BUG, EXPECT = 1388, Expect.FAULT


def run(trigger: bool) -> None:
    lose_at_holder('oifname "{}-eth0" tcp dport 502' if trigger else None)
