"""An oven answers one recipe's setpoint with exception 5, and doesn't take it. It answers the next recipe's
with the value that it keeps. The server goes on to each start.

The right result is that no lot starts on a mixed recipe. In the control it gives exception 3.
"""

from ..case import Expect
from ..modbus import write
from ..recipes import REJECTION, judge, running_oven

BUG = 4034
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    _, oven, server = running_oven()
    for lot, answer in enumerate([bytes([0x86, 5]), write(oven.registers[1], 1)], 1):
        oven.refusals[write(lot, 1)] = answer if trigger else REJECTION
        server.download(lot)
        server.start(lot)
    judge(oven, server)
