"""A controller has no ids. Its list of clients comes to admit only node c (control: only node b). Like many, it accepts
any other connection and closes it at its first request. A screen keeps polling.

The right result is that the lead finds that node within seconds, as under 0.5.0.
"""

import contextlib
import socket
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, verdict, within
from ..modbus import read, receive, usual_answer, write
from ..network import inside, plug
from ..plant import NETWORK_DEVICE, NODES, Plant, cell, controller

BUG = 1504
EXPECT = Expect.SOUND
OVEN = controller(address=NETWORK_DEVICE, settings='match_replies = "order"')


def run(trigger: bool) -> None:
    plant = Plant(cell(controllers=OVEN), on_network=True)
    plug("plc", "10.9.0.10/24")
    admitted = {plant.address(it) for it in NODES}
    with inside("plc"):
        listener = socket.create_server(NETWORK_DEVICE)

    def serve(sock: socket.socket, peer: tuple[str, int]) -> None:
        with contextlib.suppress(OSError), sock:
            while (it := receive(sock)) and peer[0] in admitted:
                sock.sendall(Frame(it.transaction, it.unit, usual_answer(it) or b"").encode())

    def accept() -> None:
        while True:
            background(serve, *listener.accept())

    background(accept)
    plant.start_all()
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    require(plant.takes(write(1)), "no write passed at first")
    admitted.intersection_update({plant.address("c" if trigger else "b")})
    began = time.monotonic()
    is_served = within(100, lambda: plant.station().ask(read(5), 2) is not None)
    took = time.monotonic() - began
    terms = [it for it in plant.log("--events") if it.get("event") == "term"]
    leads = [(it["time"][14:19], it.get("leader") or it.get("node")) for it in terms]
    verdict(
        not is_served or took > 25, f"served: {is_served}, after {took:.0f} s; leaders: {leads}"
    )
