"""A reset on the way takes a batch server's first setpoint, and its start is refused. An operator writes that
setpoint at a panel, as `status` advises, and the lot starts. The next lot's first setpoint is lost likewise.

The right result is that this lot doesn't start. In the control the operator's write is a trim, with no
loss or refusal before it.
"""

from ..case import Expect, require, shell
from ..modbus import write
from ..recipes import INTERLOCK, PANEL, START, Server, judge, running_oven

BUG, EXPECT = 4375, Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(INTERLOCK)
    node = next(it for it in plant.nodes if plant.address(it) == server.to[0])
    panel = Server(server.to, PANEL)

    def lose_first_setpoint(lot: int) -> None:
        its_write = f"tcp sport {server.station.sock.getsockname()[1]} ip length 64"
        chain = f"type filter hook input priority 0; {its_write} reject with tcp reset;"
        shell(f"nft 'table ip wall {{ chain way {{ {chain} }}; }}'", node)
        server.station.ask(write(lot, 0), 2)
        server.reconnect()
        for register in (1, 2, START):
            server.station.ask(write(lot, register), 1)

    if trigger:
        lose_first_setpoint(1)
    else:
        server.download(1)
    require(1 not in oven.lots and panel.writes(1, 0), "the operator's write failed")
    require(panel.start(1), "the mended lot didn't start")
    lose_first_setpoint(2)
    judge(oven, server)
