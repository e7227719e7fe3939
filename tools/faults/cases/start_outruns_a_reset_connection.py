"""Something on the way resets a batch server's connection as it sends a recipe's first setpoint, and the
node hears nothing of that. The server connects again at once, and goes on to the start.

The right result is that no lot starts on a mixed recipe. The control resets nothing.
"""

from ..case import Expect, shell
from ..modbus import write
from ..recipes import INTERLOCK, after_loss, judge, running_oven

BUG = 4033
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(INTERLOCK)
    node = next(it for it in plant.nodes if plant.address(it) == server.to[0])

    def reset() -> None:
        # This takes only a write, and passes the answers to the node's probes.
        its_write = f"tcp sport {server.station.sock.getsockname()[1]} ip length 64"
        chain = f"type filter hook input priority 0; {its_write} reject with tcp reset;"
        shell(f"nft 'table ip wall {{ chain way {{ {chain} }}; }}'", node)
        server.station.ask(write(1, 0), 2)
        server.reconnect()

    after_loss(trigger, server, 1, reset)
    judge(oven, server)
