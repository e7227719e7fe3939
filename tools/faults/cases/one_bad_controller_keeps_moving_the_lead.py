"""A gateway whose serial line garbles its replies keeps moving the lead, which stops a sound neighbour.

1. A cell has two RTU gateways, each with a station that writes.
2. From now on, every reply of the second has a wrong CRC (control: it sends no reply at all).
3. For 30 s, the first one's station goes on writing.

Right: the lead stays, since no node has a better path, and the first gateway's writes pass.
"""

import contextlib
import socket
import time

from ..case import Expect, background, require, verdict
from ..modbus import write
from ..plant import DEVICE, PORT, Plant, cell, controller
from .busy_gateway_makes_echo_confirm import with_crc

BUG = 1504
EXPECT = Expect.SOUND
SECOND = ("127.0.0.11", 5020)
RTU = 'protocol = "rtu-over-tcp"'


def leaders(plant: Plant) -> int:
    return sum(line.get("event") == "term" for line in plant.log("--events"))


def run(trigger: bool) -> None:
    broken: set[tuple[str, int]] = set()

    def serve(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), sock:
            while frame := sock.recv(8, socket.MSG_WAITALL):
                data = bytes([2 * frame[5]]) + bytes(2 * frame[5]) if frame[1] != 6 else frame[2:6]
                reply = with_crc(frame[:2] + data)
                if sock.getsockname() not in broken:
                    sock.sendall(reply)
                elif trigger:
                    sock.sendall(reply[:-1] + bytes([reply[-1] ^ 0x80]))

    def accept(listener: socket.socket) -> None:
        while True:
            background(serve, listener.accept()[0])

    def lost_time(port: int) -> float:
        station, lost, end = plant.station("b", port), 0.0, time.monotonic() + 30
        for value in range(10, 1000):
            if (began := time.monotonic()) < end and station.ask(write(value), 1.5) != write(value):
                station, lost = plant.station("b", port), lost + time.monotonic() - began
            time.sleep(0.2 * (began < end))
        return lost

    for address in (DEVICE, SECOND):
        background(accept, socket.create_server(address))
    both = controller(settings=RTU) + controller("noisy", SECOND, PORT + 1, RTU)
    plant = Plant(cell(controllers=both)).start_all()
    time.sleep(3)  # The lead goes home.
    require(plant.takes(write(1)), "no write passed at first")
    term = leaders(plant)
    broken.add(SECOND)
    background(lost_time, PORT + 1)
    lost = lost_time(PORT)
    moves = leaders(plant) - term
    verdict(
        moves > 3 and lost,
        f"the lead moved {moves} times, and the sound gateway lost {lost:.0f} of 30 s",
    )
