"""600 stations each write by UDP, sleep for a little over 10 s, and write again. By then their node is
about to end their sessions.

The right result is that every write runs, or is at least logged.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG = 1318
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="udp_stations = true"))).start_all()
    require(plant.takes(write(65535)), "the cell takes no write")

    def work(number: int) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as sock:
            time.sleep(number * 0.0337)
            for turn, pause in enumerate([10.0 + number % 8 * 0.03 if trigger else 9, 2]):
                sock.sendto(
                    Frame(turn + 1, 1, write(2 * number + turn)).encode(),
                    (plant.address("a"), PORT),
                )
                time.sleep(pause)

    with ThreadPoolExecutor(600) as pool:
        list(pool.map(work, range(600)))
    lines = plant.log()
    logged = {line.get("pdu") for line in lines}
    counted = sum(line.get("count", 0) for line in lines if "refused" in line.values())
    lost = sum(write(value).hex() not in logged for value in range(1200))
    verdict(
        lost > counted, f"{lost} of 1,200 writes have no record, and the chain counts {counted}"
    )
