"""An oven rejects a setpoint. One `apply` then gives it a new name and a new port on the nodes, and the
server tries the start again.

The right result is that no lot starts on a mixed recipe. The control changes only the name.
"""

from ..case import Expect, require
from ..modbus import write
from ..plant import PORT
from ..recipes import REJECTION, judge, revise, running_oven

BUG = 4034
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven()
    oven.refusals[write(1, 1)] = REJECTION
    server.download(1)
    require(not server.start(1), "the interlock didn't hold before the change")
    require(plant.edit(f"port = {PORT}", f"port = {PORT + 4 * trigger}"), "the port was refused")
    revise(plant, 'name = "oven"', 'name = "kiln"')
    server.start(1)
    judge(oven, server)
