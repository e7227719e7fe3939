"""A batch server uses a follower's own address. That node is paused, and gets the next recipe's first
setpoint. The server goes on at the third node, and offers the start there just as the first one wakes.

The right result is that no lot starts on a mixed recipe. In the control it wakes after the
last start.
"""

import signal
import time

from ..case import Expect
from ..modbus import write
from ..recipes import (
    INTERLOCK,
    SETPOINTS,
    START,
    Oven,
    Server,
    followers,
    judge,
    oven_cell,
    own_port,
)

BUG = 4033
EXPECT = Expect.SOUND
ROUNDS, STARTS = 8, 100


def run(trigger: bool) -> None:
    plant, oven = oven_cell(INTERLOCK), Oven()
    plant.start_all()
    for lot in range(1, ROUNDS + 1):
        own, other = followers(plant)
        server = Server(own_port(plant, own))
        server.make_lot()
        plant.signal(own, signal.SIGSTOP)
        server.station.ask(write(lot, 0), 0.5)
        server.reconnect(own_port(plant, other))
        for register in SETPOINTS[1:]:
            server.writes(lot, register)
        for count in range(STARTS):
            server.station.send(write(lot, START))
            if trigger and count == STARTS // 2:
                plant.signal(own, signal.SIGCONT)
            time.sleep(0.001)
        time.sleep(0.4)
        plant.signal(own, signal.SIGCONT)
        server.reconnect()
        plant.await_health()
    judge(oven, server)
