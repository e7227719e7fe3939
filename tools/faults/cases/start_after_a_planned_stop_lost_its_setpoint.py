"""A batch server uses a follower's own address. That node is stopped by plan while it awaits a slow meter,
and never passes on the next recipe's first setpoint. The server goes on at the third node.

The right result is that no lot starts on a mixed recipe. The control stops no node.
"""

import signal
import threading

from ..case import Expect, require, within
from ..modbus import Device, read, usual_answer, write
from ..plant import NETWORK_DEVICE, PATIENCE, PORT, controller
from ..recipes import INTERLOCK, Oven, Server, after_loss, followers, judge, oven_cell, own_port

BUG = 4033
EXPECT = Expect.SOUND
METER, SLOW_READ = (NETWORK_DEVICE[0], 503), read(7)


def run(trigger: bool) -> None:
    settings = "timeout_ms = 5000\nstation_timeout_ms = 10000"
    plant = oven_cell(INTERLOCK, controller("meter", METER, PORT + 1, settings))
    oven, meter, is_over = Oven(), Device(METER, "oven"), threading.Event()
    meter.answer = lambda it: usual_answer(it) if it.pdu != SLOW_READ or is_over.wait() else None
    own, other = followers(plant.start_all())
    server, screen = Server(own_port(plant, own)), plant.station(own, PORT + 1)
    server.make_lot()

    def stop() -> None:
        screen.send(SLOW_READ)
        is_asked = within(
            PATIENCE, lambda: SLOW_READ in [it.frame.pdu for it in meter.receipts], 0.01
        )
        require(is_asked, "the meter wasn't asked")
        plant.signal(own, signal.SIGTERM)
        within(PATIENCE, lambda: not server.station.ask(read(), 0.1), 0)
        server.station.ask(write(1, 0), 0.3)
        server.reconnect(own_port(plant, other))

    after_loss(trigger, server, 1, stop)
    is_over.set()
    judge(oven, server)
