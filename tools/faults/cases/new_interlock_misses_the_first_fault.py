"""A batch server has sent a recipe, and the plant then adds an interlock. The floating address's holder is
killed. The next recipe's first setpoint is lost in the old connection, and the server goes on.

The right result is that no lot starts on a mixed recipe. The control kills no node.
"""

from ..case import Expect
from ..plant import PORT
from ..recipes import FLOATS, INTERLOCK, after_loss, holder, judge, revise, running_oven

BUG = 4034
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(FLOATS)
    revise(plant, f"port = {PORT}\n", f"port = {PORT}\n{INTERLOCK}")

    def kill() -> None:
        plant.kill(holder(plant))
        server.writes(1, 0)

    after_loss(trigger, server, 1, kill)
    judge(oven, server)
