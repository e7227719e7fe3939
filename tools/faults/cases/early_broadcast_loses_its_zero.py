"""An RTU station adds nothing to its requests, and its adapter passes them on byte by byte. It connects,
polls once (twice in the control), and broadcasts a write.

The right result is that the broadcast runs.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import read, write
from ..plant import Plant, cell, controller
from ..serial_line import Gateway, framed

BUG = 1308
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    gateway = Gateway()
    plant = Plant(cell(controllers=controller(settings='protocol = "rtu-over-tcp"'))).start_all()
    time.sleep(5)
    require(plant.takes(write(1)), "the line takes no write")
    sock = plant.station().sock

    def send(frame: bytes) -> None:
        for byte in frame:
            time.sleep(0.01)
            sock.sendall(bytes([byte]))

    for _ in range(1 if trigger else 2):
        send(framed(1, read(40)))
        require(sock.recv(300), "a poll failed")
    send(broadcast := framed(0, write(5, 1)))
    has_run = within(5, lambda: broadcast in b"".join(gateway.frames))
    logged = [it["outcome"] for it in plant.log() if it.get("unit") == 0]
    verdict(not has_run, f"the broadcast ran: {has_run}; its records: {logged}")
