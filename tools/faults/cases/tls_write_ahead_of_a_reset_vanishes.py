"""A station connects by TLS 1.3, and sends a write with the end of its handshake. Ten times it then resets
the connection, and ten times it sends a damaged record. The node is paused meanwhile, and so finds all at once.

Right: each write is logged. In the control the station closes in order.
"""

import socket
import struct
from signal import SIGCONT, SIGSTOP

from ...blackbox.wire import Frame
from ..accounts import is_acknowledged, records
from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, PATIENCE, Plant, cell, controller
from ..secure_station import TLS_PORT, SecureStation, certify

BUG = 4201
EXPECT = Expect.SOUND
DAMAGED_RECORD = bytes([23, 3, 3, 0, 32]) + bytes(32)


def run(trigger: bool) -> None:
    Device(DEVICE)
    context, authority = certify()
    oven = controller(settings=f"tls_port = {TLS_PORT}")
    plant = Plant(cell(controllers=oven), f"deadline_ms = 1000\n{authority}").start_all()

    def send(value: int) -> None:
        station = SecureStation(plant.station(port=TLS_PORT), context)
        tls, sock, outgoing = station.tls, station.sock, station.outgoing
        plant.signal("a", SIGSTOP)
        tls.write(Frame(1, 1, write(value)).encode())
        sock.sendall(outgoing.read() + DAMAGED_RECORD * (trigger and value > 10))
        require(within(PATIENCE, lambda: is_acknowledged(sock), 0.005), "TCP didn't take it")
        if trigger and value <= 10:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        sock.close()
        plant.signal("a", SIGCONT)

    def logged() -> int:
        return sum(it["kind"] == "write" for it in records(plant))

    for value in range(1, 21):
        send(value)
    within(20, lambda: logged() == 20, 0.5)
    verdict(logged() < 20, f"{logged()} of 20 writes are logged")
