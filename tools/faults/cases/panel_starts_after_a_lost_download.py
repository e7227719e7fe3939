"""A batch server keeps one connection, and an operator starts each lot at a panel. A cut holds up the
server's next recipe, and the operator starts at once.

The right result is that no lot starts on a mixed recipe. The control has no cut.
"""

from ..case import Expect, require, within
from ..modbus import write
from ..network import lose
from ..plant import PATIENCE
from ..recipes import PANEL, SETPOINTS, Server, judge, running_oven

BUG = 4033
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    _, oven, server = running_oven()
    panel = Server(host=PANEL)
    if trigger:
        lose(f"tcp sport {server.station.sock.getsockname()[1]}")
        for register in SETPOINTS:
            server.station.send(write(1, register))
        panel.start(1)
        lose()
        server.reconnect()
    require(within(PATIENCE, lambda: server.download(2) and panel.start(2)), "no lot starts")
    judge(oven, server)
