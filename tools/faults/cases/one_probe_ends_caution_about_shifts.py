"""A server sizes requests by their function. It reads function 8 whole, and refuses a subfunction with
exception 1. It also refuses a vendor's function without a body. The control has neither request.
Later a station sends that vendor's function with a body, and another writes.

The right result is that the server runs no write that nobody sent.
"""

import contextlib
import socket
import time

from ..case import Expect, background, require, verdict, within
from ..modbus import read, write
from ..plant import DEVICE, Plant

BUG = 1349
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    listener, ran = socket.create_server(DEVICE), list[bytes]()

    def serve(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), sock:
            while len(head := sock.recv(8, socket.MSG_WAITALL)) == 8:
                function = head[7]
                body = sock.recv(4, socket.MSG_WAITALL) if function in (3, 6, 8) else b""
                pdu = bytes([function | 0x80, 1])
                if function == 3 and len(body) == 4:
                    pdu = bytes([3, 2 * body[3]]) + bytes(2 * body[3])
                elif function == 6 and len(body) == 4:
                    ran.append(pdu := b"\6" + body)
                sock.sendall(head[:4] + (len(pdu) + 1).to_bytes(2, "big") + head[6:7] + pdu)

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    plant = Plant().start_all()
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    station = plant.station()
    require(within(30, lambda: station.ask(write(1), 2)), "no write passed")
    for refused in [bytes([8, 0, 10, 0, 0]), bytes([65])] * trigger:
        require(station.ask(refused), "no refusal")
        station.ask(read())
        time.sleep(1)
    station.ask(bytes([65, 0, 1, 0, 2, 0, 3, 0, 6]), 1)
    time.sleep(0.5)
    plant.station().ask(write(2), 3)
    time.sleep(1)
    invented = [it.hex() for it in ran if it not in (write(1), write(2))]
    verdict(invented, f"writes that nobody sent: {invented}; set 2 ran: {write(2) in ran}")
