"""A batch server has made a lot. Its next recipe has a further setpoint, which nobody has ever
written. A cut takes that write, and the server connects again and goes on to the start.

The right result would be that this lot doesn't start. But the nodes get the same packets from a server
whose recipe has no such setpoint, and whose idle connection is cut. The control has no cut.
"""

from ..case import Expect, require, verdict, within
from ..modbus import write
from ..network import lose
from ..plant import PATIENCE
from ..recipes import running_oven

BUG = 4240
EXPECT = Expect.FAULT
NEW = 7


def run(trigger: bool) -> None:
    _, oven, server = running_oven()
    if trigger:
        lose(f"tcp sport {server.station.sock.getsockname()[1]}")
        server.station.ask(write(1, NEW), 0.5)
        server.reconnect()
    else:
        require(within(PATIENCE, lambda: server.writes(1, NEW)), "the new setpoint failed")
    server.make_lot()
    verdict(NEW not in oven.registers, f"a lot has started on {oven.registers}")
