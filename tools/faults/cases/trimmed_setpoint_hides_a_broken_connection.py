"""An operator trims one setpoint of a batch server's recipe at a panel. A cut then takes the server's
next write to that setpoint, and the server connects again and goes on to the start.

The right result is that no lot starts on a mixed recipe. The control has no cut.
"""

from ..case import Expect, require, within
from ..modbus import write
from ..network import lose
from ..plant import PATIENCE
from ..recipes import PANEL, Server, after_loss, judge, running_oven

BUG = 4033
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    _, oven, server = running_oven()
    panel = Server(host=PANEL)
    require(within(PATIENCE, lambda: panel.writes(99, 0)), "the trim failed")

    def cut() -> None:
        lose(f"tcp sport {server.station.sock.getsockname()[1]}")
        server.station.ask(write(1, 0), 0.5)
        server.reconnect()

    after_loss(trigger, server, 1, cut)
    judge(oven, server)
