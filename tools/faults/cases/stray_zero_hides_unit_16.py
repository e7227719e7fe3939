"""An RTU station's adapter passes bytes on one by one, and adds a zero to each request. The station polls
unit 1, and then writes to unit 16 (control: 17).

The right result is that the write runs.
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
        for byte in frame + b"\0":
            time.sleep(0.01)
            sock.sendall(bytes([byte]))

    send(framed(1, read(40)))
    require(sock.recv(300), "a poll failed")
    send(command := framed(16 if trigger else 17, write(293, 293)))
    has_run = within(5, lambda: command in gateway.frames)
    verdict(not has_run, f"it ran: {has_run}; logged units: {[it['unit'] for it in plant.log()]}")
