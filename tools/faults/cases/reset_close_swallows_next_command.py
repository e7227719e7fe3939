"""A station always sends transaction id 0, and closes with a reset. The leader, which isn't its node,
is stopped by plan under its write, which takes 60 ms and is confirmed. Two seconds later the station
gives that command again.

The right result is that this new command runs.
"""

import socket
import struct
import time
from signal import SIGTERM

from ...blackbox.wire import Frame
from ..case import Expect, require, take_priority, verdict
from ..modbus import Device, read, usual_answer, write
from ..network import plug
from ..plant import NETWORK_DEVICE, NODES, Plant

BUG = 474
EXPECT = Expect.SOUND
DOSE = write(777)


def run(trigger: bool) -> None:
    # Each dose has one chance to meet 50 ms.
    take_priority()
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device = Device(NETWORK_DEVICE, "plc")
    plant = Plant(settings="deadline_ms = 50", on_network=True).start_all()
    time.sleep(1)
    leader = plant.leader()

    def answer(request: Frame) -> bytes | None:
        if request.pdu == DOSE:
            device.answer = usual_answer
            if trigger:
                plant.signal(leader, SIGTERM)
            time.sleep(0.06)
        return usual_answer(request)

    def dose() -> bytes | None:
        station = plant.station(min(set(NODES) - {leader}))
        for _ in range(5):
            station.ask(read(), transaction=0)
        reply = station.ask(DOSE, 1, transaction=0)
        station.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        station.sock.close()
        return reply

    device.answer = answer
    require(dose(), "the first dose was not confirmed")
    time.sleep(2)
    reply, runs = dose(), device.values().count(777)
    fate = plant.log()[-1].get("reason", "forwarded")
    verdict(runs < 2, f"{runs} of 2 doses ran, and the second is {fate} and got {reply!r}")
