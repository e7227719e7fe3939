"""One panel has set two setpoints and stays connected. The batch server's recipe overwrites one of those,
and a second panel trims it. A reset on the way then takes the server's next write of it, and the server
connects again and goes on to the start.

The right result is that this lot doesn't start. The control leaves the first panel out.
"""

from ..case import Expect, require, shell
from ..modbus import write
from ..network import plug
from ..recipes import INTERLOCK, PANEL, Server, judge, running_oven

BUG, EXPECT = 4371, Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(INTERLOCK)
    node = next(it for it in plant.nodes if plant.address(it) == server.to[0])
    plug("second", "10.9.0.22/24")
    first, second = Server(server.to, PANEL), Server(server.to, "second")
    if trigger:
        require(first.writes(7, 9) and first.writes(7, 0), "the first panel's writes failed")
    server.make_lot()
    require(second.writes(8, 0), "the trim failed")

    its_write = f"tcp sport {server.station.sock.getsockname()[1]} ip length 64"
    chain = f"type filter hook input priority 0; {its_write} reject with tcp reset;"
    shell(f"nft 'table ip wall {{ chain way {{ {chain} }}; }}'", node)
    server.station.ask(write(1, 0), 2)
    server.reconnect()
    server.finish(1)
    judge(oven, server)
