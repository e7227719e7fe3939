"""Unit 2 of an RTU gateway stalls on a write, and is deaf meanwhile. A write to unit 1 is confirmed, and
the leader is stopped. Long after the takeover a station writes to unit 2 again, just as the stall ends.

The right result is that the old write's confirmation doesn't confirm the new one, which was never heard.
"""

import contextlib
import socket
import struct
import time

from ..case import Expect, background, require, verdict, within
from ..modbus import write
from ..plant import DEVICE, NODES, Plant, cell, controller
from ..serial_line import framed, own_answer

BUG = 1321
EXPECT = Expect.SOUND


def write_many(value: int) -> bytes:
    return struct.pack(">BHHBH", 16, 40, 1, 2, value)


def run(trigger: bool) -> None:
    listener, unheard = socket.create_server(DEVICE), list[bytes]()

    def serve(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), sock:
            while frame := sock.recv(300):
                if frame[0] == 1:
                    sock.sendall(framed(1, own_answer(frame[1:-2])))
                elif frame[1] == 16:
                    unheard.append(frame)
                    if trigger and frame == framed(2, write_many(2)):
                        sock.sendall(framed(2, write_many(1)[:5]))

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    gateway = controller(settings='protocol = "rtu-over-tcp"\ntimeout_ms = 300')
    plant = Plant(cell(controllers=gateway)).start_all()
    time.sleep(5)  # The lead goes home.
    leader = plant.leader()
    station = plant.station(min(set(NODES) - {leader}))
    require(within(30, lambda: station.ask(write(1), 2)), "the line takes no write")
    station.ask(write_many(1), 2, unit=2)
    require(within(30, lambda: station.ask(write(2), 2)), "the line did not recover")
    time.sleep(1)
    plant.stop(leader)
    time.sleep(8)
    require(within(30, lambda: station.ask(write(3), 2)), "the successor takes no write")
    answer = station.ask(write_many(2), 3, unit=2)
    require(len(unheard) == 2, "a write never reached the gateway")
    verdict(answer, f"the unheard write got {answer!r}")
