"""A batch server makes a new connection for each recipe. A cut takes the first setpoint on such a one, and
the server connects again and goes on to the start.

The right result is that no lot starts on a mixed recipe. The control has no cut.
"""

from ..case import Expect
from ..modbus import write
from ..network import lose
from ..recipes import after_loss, judge, running_oven

BUG = 4033
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    _, oven, server = running_oven()
    server.reconnect()

    def cut() -> None:
        lose(f"tcp sport {server.station.sock.getsockname()[1]}")
        server.station.ask(write(1, 0), 0.5)
        server.reconnect()

    after_loss(trigger, server, 1, cut)
    judge(oven, server)
