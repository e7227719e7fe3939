"""A device takes any unit id. Its batch server uses 1, and the panel that gives the starts uses 255. The panel
trims a setpoint, and a reset on the way takes the server's next write of it. The server connects again and goes on.

The right result is that the panel's start doesn't run. In the control the panel uses unit 1 too.
"""

from ..case import Expect, require, shell
from ..modbus import write
from ..recipes import INTERLOCK, PANEL, Server, judge, running_oven

BUG, EXPECT = 4377, Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(INTERLOCK)
    node = next(it for it in plant.nodes if plant.address(it) == server.to[0])
    panel = Server(server.to, PANEL)
    panel.unit = 255 if trigger else 1
    require(panel.writes(8, 0), "the trim failed")

    its_write = f"tcp sport {server.station.sock.getsockname()[1]} ip length 64"
    chain = f"type filter hook input priority 0; {its_write} reject with tcp reset;"
    shell(f"nft 'table ip wall {{ chain way {{ {chain} }}; }}'", node)
    server.station.ask(write(1, 0), 2)
    server.reconnect()
    require(server.writes(1, 1) and server.writes(1, 2), "the other setpoints failed")
    panel.start(1)
    judge(oven, server)
