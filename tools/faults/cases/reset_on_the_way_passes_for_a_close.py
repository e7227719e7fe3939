"""A batch server that keeps its connection has sent one setpoint on it. Two seconds later a reset on the way
takes its correction of that one. It connects again, and goes on to the start.

The right result is that this lot doesn't start. In the control the connection has carried a poll too.
"""

import time

from ..case import Expect, require, shell
from ..modbus import Station, read, write
from ..plant import FLOOR
from ..recipes import INTERLOCK, judge, running_oven

BUG, EXPECT = 4378, Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(INTERLOCK)
    node = next(it for it in plant.nodes if plant.address(it) == server.to[0])
    server.station.sock.close()
    server.station = Station(server.to, FLOOR)
    if not trigger:
        server.station.ask(read())
    require(server.writes(55, 0), "the first setpoint failed")
    time.sleep(2)
    its_write = f"tcp sport {server.station.sock.getsockname()[1]} ip length 64"
    chain = f"type filter hook input priority 0; {its_write} reject with tcp reset;"
    shell(f"nft 'table ip wall {{ chain way {{ {chain} }}; }}'", node)
    server.station.ask(write(1, 0), 2)
    server.reconnect()
    time.sleep(0.5)
    server.finish(1)
    judge(oven, server)
