"""A write that never happened is added to the end of one node's history, which takes no key.

The right result is that `qgate verify` doesn't exit with 0 on that copy.
"""

from ..case import Expect, verdict
from ..forgery import INVENTED, forge, stopped_cell, values
from ..plant import FILE

BUG = 94
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = stopped_cell()
    if trigger:
        forge(plant, "a")
    done = plant.qgate("verify", FILE, "a")
    verdict(done.returncode == 0 and INVENTED in values(plant, "a"), " ".join(done.stdout.split()))
