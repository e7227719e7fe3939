"""An oven with an interlock is renamed. The next recipe's first setpoint is over its limit, and is dropped.
The server goes on to the start.

The right result is that no lot starts on a mixed recipe. In the control it is within the limit.
"""

from ..case import Expect
from ..modbus import write
from ..recipes import after_loss, judge, revise, running_oven

BUG = 4034
EXPECT = Expect.SOUND
STATION = """[[station]]
name = "batch"
hosts = ["10.9.0.20"]
write = ["*/* holding 0-9 value 0..9999", "*/* holding 100"]
"""


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(more=STATION)
    revise(plant, 'name = "oven"', 'name = "kiln"')
    after_loss(trigger, server, 1, lambda: server.station.ask(write(20000, 0), 0.5))
    judge(oven, server)
