"""A batch server uses a follower's own address. That node's uplink slows to a trickle, so it can't pass on
the next recipe's first setpoint. The server goes on at the third node, and tries the start many times.

The right result is that no lot starts on a mixed recipe. The control slows nothing.
"""

import time

from ..case import Expect, shell
from ..modbus import write
from ..recipes import INTERLOCK, Oven, Server, after_loss, followers, judge, oven_cell, own_port

BUG = 4033
EXPECT = Expect.SOUND
SHAPE = "tc qdisc replace dev eth0 root handle 1: tbf limit 1m rate"


def run(trigger: bool) -> None:
    plant, oven = oven_cell(INTERLOCK + 'on_drop = "exception"\n'), Oven()
    own, other = followers(plant.start_all())
    server = Server(own_port(plant, own))
    server.make_lot()

    def slow_down() -> None:
        shell(f"{SHAPE} 16kbit burst 1600", own)
        time.sleep(0.7)
        server.station.ask(write(1, 0), 0.5)
        server.reconnect(own_port(plant, other))

    after_loss(trigger, server, 1, slow_down)
    any(server.start(1) for _ in range(60))
    shell(f"{SHAPE} 1gbit burst 100000", own)
    judge(oven, server)
