"""`diff` takes two controllers whose addresses are swapped for renamed, and invents a lost right.

The steps are those of `diff_misses_replaced_controller`. In the control the oven gets an unused address.
"""

from ..case import Expect
from ..plant import DEVICE, controller
from .diff_misses_replaced_controller import DRYER, SPARE, attempt

BUG = 1352
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    oven, dryer = (DRYER, DEVICE) if trigger else (SPARE, DRYER)
    attempt(controller("oven", oven) + controller("dryer", dryer, 6002))
