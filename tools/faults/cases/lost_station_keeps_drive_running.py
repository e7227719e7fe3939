"""Three drives each have one station, which comes through a follower. The first resets its connection
behind four reads and a write. The second hangs in the middle of a frame, so that its node closes it.
The third is lost together with its node.

The right result is that each drive's connection ends.
"""

import socket
import struct
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, usual_answer, write
from ..plant import DEVICE, NODES, PORT, Plant, cell, controller

BUG = 1311
EXPECT = Expect.SOUND


def slowly(request: Frame) -> bytes | None:
    time.sleep(0.01)
    return usual_answer(request)


def run(trigger: bool) -> None:
    addresses = [(DEVICE[0], DEVICE[1] + n) for n in range(3)]
    drives = [Device(address) for address in addresses]
    drives[0].answer = slowly
    listed = "".join(controller(f"drive{n}", at, PORT + n) for n, at in enumerate(addresses))
    plant = Plant(cell(controllers=listed)).start_all()
    # Among three, the lead moves to the preferred node soon after a start.
    time.sleep(5)
    follower = min(set(NODES) - {plant.leader()})
    stations = [plant.station(follower, PORT + n) for n in range(3)]
    require(within(30, lambda: all(it.ask(write(1), 2) for it in stations)), "a write failed")
    commanding = [drive.receipts[-1].connection for drive in drives]

    def have_ended(count: int) -> bool:
        return all(it.fileno() < 0 for it in commanding[:count])

    if trigger:
        cycle = enumerate([*map(read, range(4)), write(2)], 100)
        stations[0].sock.sendall(b"".join(Frame(n, 1, pdu).encode() for n, pdu in cycle))
        stations[0].sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        time.sleep(0.005)
        stations[1].sock.sendall(bytes(3))
    for station in stations[:1] if trigger else stations:
        station.sock.close()
    within(20, lambda: have_ended(2))
    running = [n for n in range(2) if commanding[n].fileno() >= 0]
    plant.kill(follower)
    within(20, lambda: have_ended(3))
    running += [2] * (commanding[2].fileno() >= 0)
    verdict(running, f"the drives that ran on: {running}")
