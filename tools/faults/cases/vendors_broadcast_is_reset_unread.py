"""A gateway has `broadcast_unit_0`, and reads its socket every 100 ms. Like lwIP and Windows, its stack
discards what is unread at a reset. A station broadcasts a vendor's command ten times (control: function 6).

The right result is that each one which is logged as forwarded runs, as under 0.5.0.
"""

import contextlib
import select
import socket
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, verdict, within
from ..modbus import receive, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1349
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    listener, ran, resets = socket.create_server(DEVICE), list[bytes](), list[int]()

    def serve(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), sock:
            while select.select([sock], [], []):
                time.sleep(0.1)
                if error := sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    return resets.append(error)
                if (it := receive(sock)).unit == 0:
                    ran.append(it.pdu)
                else:
                    sock.sendall(Frame(it.transaction, it.unit, usual_answer(it) or b"").encode())

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    plant = Plant(cell(controllers=controller(settings="broadcast_unit_0 = true"))).start_all()
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    station = plant.station()
    require(within(30, lambda: station.ask(write(1), 2)), "no write passed")
    resets.clear()
    for value in range(10):
        station.send(bytes([65 if trigger else 6, 0, 0, 0, value]), unit=0)
        time.sleep(0.7)
    time.sleep(1)
    forwarded = sum(it.get("unit") == 0 and it["outcome"] == "forwarded" for it in plant.log())
    verdict(
        len(ran) < forwarded,
        f"{forwarded} forwarded, {len(ran)} ran; {len(resets)} resets; {[it.get('reason') for it in plant.log()]}",
    )
