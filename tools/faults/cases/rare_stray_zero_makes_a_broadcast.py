"""An RTU station's adapter adds a zero only now and then: here once, when the line turns round after a
reply. The next request is a recipe for unit 6 at 1664, and comes whole.

The right result is that the line gets no write that the station didn't send.
"""

import contextlib
import struct
import time

from ..case import Expect, require, verdict, within
from ..modbus import read
from ..plant import Plant, cell, controller
from ..serial_line import Gateway, framed

BUG = 1308
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    gateway = Gateway()
    plant = Plant(cell(controllers=controller(settings='protocol = "rtu-over-tcp"'))).start_all()
    time.sleep(3)
    sock = plant.station().sock
    sock.settimeout(2)

    def ask(pdu: bytes) -> bytes:
        with contextlib.suppress(OSError):
            sock.sendall(framed(6, pdu))
            return sock.recv(300)
        return b""

    require(within(20, lambda: ask(read(40)) and ask(read(41))), "the line serves no poll")
    sock.sendall(b"\0" * trigger)
    time.sleep(0.5)
    ask(struct.pack(">BHHB13H", 16, 1664, 13, 26, *range(1, 14)))
    time.sleep(1.5)
    invented = [it.hex(" ") for it in gateway.frames if it[0] == 0]
    verdict(invented, f"broadcasts that nobody sent: {invented}")
