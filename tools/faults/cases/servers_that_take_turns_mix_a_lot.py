"""Two batch servers keep their connections and take turns, each with whole recipes. One's node is killed
as it sends a first setpoint. It connects to another node, and goes on to the start.

The right result is that this lot doesn't start. In the control the last lot was that server's own.
"""

from signal import SIGSTOP

from ..case import Expect
from ..modbus import write
from ..recipes import INTERLOCK, PANEL, Server, followers, judge, own_port, running_oven

BUG, EXPECT = 4377, Expect.SOUND


def run(trigger: bool) -> None:
    plant, oven, server = running_oven(INTERLOCK)
    node = next(it for it in plant.nodes if plant.address(it) == server.to[0])
    other = own_port(plant, next(it for it in followers(plant) if it != node))
    second = Server(other, PANEL)
    second.make_lot()
    if not trigger:
        server.make_lot()
    plant.signal(node, SIGSTOP)
    server.station.ask(write(1, 0), 0.5)
    plant.kill(node)
    server.reconnect(other)
    server.finish(1)
    judge(oven, server)
