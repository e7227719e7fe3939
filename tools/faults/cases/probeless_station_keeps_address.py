"""A station ignores ARP probes from 0.0.0.0, and a switch loses what the holder of its floating
address sends to it (control: nothing is lost).

The right result is that the station is served again.
"""

from ..case import Expect
from ..plant import FLOOR
from .unheard_holder_keeps_address import lose_at_holder

BUG, EXPECT = 1388, Expect.SOUND
PROBES = f'oifname "{FLOOR}-eth0" arp saddr ip 0.0.0.0'


def run(trigger: bool) -> None:
    lose_at_holder(
        f'iifname "{{}}-eth0" oifname "{FLOOR}-eth0"' if trigger else None, also=[PROBES]
    )
