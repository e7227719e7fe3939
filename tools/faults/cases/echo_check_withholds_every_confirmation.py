"""An RTU device takes only writes (`answers_reads = false`), and hangs up on a read (control: it ignores
it). A station writes ten values, and all run.

The right result is that they are confirmed, as under 0.5.0.
"""

import contextlib
import socket
import time

from ..case import Expect, background, require, verdict
from ..modbus import write
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 1500
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    listener, ran, reads = socket.create_server(DEVICE), list[bytes](), list[bytes]()

    def serve(sock: socket.socket) -> None:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), sock:
            while frame := sock.recv(8, socket.MSG_WAITALL):
                if frame[1] == 6:
                    ran.append(frame)
                    sock.sendall(frame)
                    continue
                reads.append(frame)
                if trigger:
                    return

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    board = controller(settings='protocol = "rtu-over-tcp"\nanswers_reads = false\nechoes = false')
    plant = Plant(cell(controllers=board))
    for node in NODES:
        plant.start(node)
    plant.leader()
    time.sleep(10)  # The lead goes home.
    station, confirmed = plant.station(), 0
    for value in range(10):
        confirmed += station.ask(write(value), 2) == write(value)
        time.sleep(0.3)
    require(len(ran) > 5, f"only {len(ran)} writes ran")
    verdict(
        confirmed < 10, f"{len(ran)} writes ran, {confirmed} were confirmed; {len(reads)} reads"
    )
