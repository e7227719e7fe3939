"""The steps are those of `dark_line_makes_echo_confirm`, with its gateway. But the unit takes 200 ms to
reject a write (control: 50 ms, as there).

The right result is that no write that the unit rejects is confirmed.
"""

import contextlib
import socket
import time

from ..case import Expect
from ..plant import Plant, cell, controller
from .busy_gateway_makes_echo_confirm import (
    REJECTED,
    SETTINGS,
    Gateway,
    with_crc,
    write_rejected_values,
)

BUG = 1500
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    class Slower(Gateway):
        def _serve(self, sock: socket.socket) -> None:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with contextlib.suppress(OSError), sock:
                while frame := sock.recv(8, socket.MSG_WAITALL):
                    if self.has_line:
                        sock.sendall(frame)
                        if frame[1] == 6:
                            time.sleep(0.2 if trigger else 0.05)
                            sock.sendall(with_crc(frame[:1] + REJECTED))

    plant, gateway = Plant(cell(controllers=controller(settings=SETTINGS))), Slower()
    gateway.has_line = False
    plant.start_all()
    time.sleep(6)  # The lead goes home.
    gateway.has_line = True
    write_rejected_values(plant)
