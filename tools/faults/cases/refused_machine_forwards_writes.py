"""After a boot, a node refuses to start, since its machine forwards to the oven (control: it
doesn't forward). A station still sends its datagrams there.

The right result is that none reaches the oven.
"""

from ..case import Expect
from .booted_machine_forwards_writes import boot

BUG, EXPECT = 1326, Expect.SOUND


def run(trigger: bool) -> None:
    boot(forwards=trigger, starts=True)
