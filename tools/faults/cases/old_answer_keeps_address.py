"""A station asks for a floating address several times, and answers its holder's probe. Then a switch
loses what that holder sends to it (control: nothing is lost).

The right result is that the station is served again.
"""

from ..case import Expect
from ..plant import FLOOR
from .unheard_holder_keeps_address import lose_at_holder

BUG, EXPECT = 1388, Expect.SOUND


def run(trigger: bool) -> None:
    lose_at_holder(f'iifname "{{}}-eth0" oifname "{FLOOR}-eth0"' if trigger else None, questions=4)
