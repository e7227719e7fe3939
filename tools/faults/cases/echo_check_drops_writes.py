"""An RTU device ignores reads (`answers_reads = false`; control: it answers them), has no echo, and
`timeout_ms = 3000`. After the start, one station writes once, and another ten times a second.

The right result is that the writes run and are confirmed, as under 0.5.0.
"""

import collections
import contextlib
import socket
import time

from ..case import Expect, background, require, verdict, within
from ..modbus import write
from ..plant import DEVICE, NODES, Plant, cell, controller
from .busy_gateway_makes_echo_confirm import with_crc

BUG = 1500
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    listener, ran = socket.create_server(DEVICE), list[bytes]()

    def serve(sock: socket.socket) -> None:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), sock:
            while frame := sock.recv(8, socket.MSG_WAITALL):
                if frame[1] == 6:
                    ran.append(frame)
                    sock.sendall(frame)
                elif not trigger:
                    sock.sendall(with_crc(frame[:2] + bytes([2 * frame[5]]) + bytes(2 * frame[5])))

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    settings = 'protocol = "rtu-over-tcp"\ntimeout_ms = 3000\n'
    settings += "answers_reads = false\nechoes = false" * trigger
    plant = Plant(cell(controllers=controller(settings=settings)), "deadline_ms = 200")
    for node in NODES:
        plant.start(node)
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    time.sleep(10)
    station = plant.station()
    answers = list[bytes | None]()
    background(lambda: answers.append(plant.station().ask(write(999), 1)))
    for value in range(30):
        time.sleep(0.1)
        station.send(write(value, 1))
    time.sleep(2)
    reasons = collections.Counter(it.get("reason") for it in plant.log())
    verdict(len(ran) < 27, f"{len(ran)} of 31 ran; first answer {answers}; {dict(reasons)}")
