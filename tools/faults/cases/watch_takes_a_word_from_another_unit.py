"""A station writes a 32-bit count to two units of a gateway. At the first one's panel, somebody then
sets a value whose low word happens to be the other unit's.

The right result is that `state` gives that value.
"""

from ..case import Expect, verdict
from ..panel import Panel

BUG = 1122
EXPECT = Expect.SOUND

TURNED = 0x2_0000


def run(trigger: bool) -> None:
    panel = Panel()
    panel.write(40, 0x1_8000)
    panel.poll()
    panel.write(40, 0x7_0000 if trigger else 0x7_0007, unit=2)
    panel.turn(40, TURNED)
    panel.poll()
    value = panel.state()[0]["value"]
    verdict(value != TURNED, f"the controller holds {TURNED}, and the state gives {value}")
