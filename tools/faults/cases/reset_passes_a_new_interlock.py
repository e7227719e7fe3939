"""An interlock is added to a running oven. A reset on the way takes the first setpoint of the next recipe, and
the batch server, which has written it before, connects again at once and goes on to the start.

The right result is that this lot doesn't start. In the control one lot has run under the interlock.
"""

from ..case import Expect, shell
from ..modbus import write
from ..recipes import INTERLOCK, judge, revise, running_oven

BUG, EXPECT = 4240, Expect.FAULT
NONE = "interlocks = []\n"


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(NONE)
    node = next(it for it in plant.nodes if plant.address(it) == server.to[0])
    revise(plant, NONE, INTERLOCK)
    if not trigger:
        server.make_lot()
    its_write = f"tcp sport {server.station.sock.getsockname()[1]} ip length 64"
    chain = f"type filter hook input priority 0; {its_write} reject with tcp reset;"
    shell(f"nft 'table ip wall {{ chain way {{ {chain} }}; }}'", node)
    server.station.ask(write(1, 0), 2)
    server.reconnect()
    server.finish(1)
    judge(oven, server)
