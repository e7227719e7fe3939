"""A station starts a drive, unit 1 of an RTU line, and keeps it running by polls. The leader is stopped
by plan (not in the control). Later the station dies. A screen polls unit 2, which is switched off.

The right result is that the drive, which stops after 10 s without any request, gets such a silence.
"""

import contextlib
import itertools
import socket
import time

from ..case import Expect, background, require, verdict, within
from ..modbus import read, write
from ..plant import DEVICE, NODES, Plant, cell, controller
from ..serial_line import framed, own_answer

BUG = 1311
EXPECT = Expect.SOUND
IS_LONG = True
SETTINGS = 'protocol = "rtu-over-tcp"\nmax_connections = 1\ntimeout_ms = 200'


def run(trigger: bool) -> None:
    listener, times = socket.create_server(DEVICE), list[float]()

    def serve(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), sock:
            while frame := sock.recv(300):
                if frame[0] == 1:
                    times.append(time.monotonic())
                    sock.sendall(framed(1, own_answer(frame[1:-2])))

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    plant = Plant(cell(controllers=controller(settings=SETTINGS))).start_all()
    time.sleep(5)
    leader = plant.leader()
    station, screen = (plant.station(min(set(NODES) - {leader})) for _ in range(2))
    require(within(30, lambda: station.ask(write(1), 2)), "the drive takes no write")
    if trigger:
        plant.stop(leader)
    for _ in range(10):
        require(within(30, lambda: station.ask(read(5), 2)), "the drive takes no poll")
        time.sleep(0.5)
    station.sock.close()
    died_at = time.monotonic()
    for _ in range(60):
        screen.ask(read(), 0.75, unit=2)
    fed = [died_at, *(it for it in times if it > died_at), time.monotonic()]
    silence = max(b - a for a, b in itertools.pairwise(fed))
    verdict(
        silence < 10,
        f"in 45 s the drive got {len(fed) - 2} requests, at most {silence:.1f} s apart",
    )
