"""A controller boots for 50 s, and meanwhile accepts connections and closes them at their first request
(not in the control). It then works. 6 s later the leader alone can no longer reach it.

The right result is that another node takes over within seconds.
"""

import contextlib
import socket
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, shell, verdict, within
from ..modbus import read, receive, usual_answer, write
from ..network import inside, plug
from ..plant import NETWORK_DEVICE, Plant, cell, controller

BUG = 1504
EXPECT = Expect.SOUND
IS_LONG = True
OVEN = controller(address=NETWORK_DEVICE, settings='match_replies = "order"')


def run(trigger: bool) -> None:
    plant = Plant(cell(controllers=OVEN), on_network=True)
    plug("plc", "10.9.0.10/24")
    with inside("plc"):
        listener = socket.create_server(NETWORK_DEVICE)
    up_at = 0.0

    def serve(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), sock:
            while (it := receive(sock)) and time.monotonic() > up_at:
                sock.sendall(Frame(it.transaction, it.unit, usual_answer(it) or b"").encode())

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    plant.start_all()
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    require(plant.takes(write(1)), "no write passed at first")
    up_at = time.monotonic() + 50 * trigger
    require(within(80, lambda: plant.station().ask(read(5), 1)), "never served")
    require(plant.takes(write(2)), "no write passed")
    time.sleep(6)
    leader = plant.leader()
    rule = f"type filter hook input priority 0; ip saddr {plant.address(leader or '')} drop;"
    shell(f"nft 'table ip f {{ chain i {{ {rule} }}; }}'", "plc")
    began, values = time.monotonic(), iter(range(3, 999))
    within(70, lambda: plant.station().ask(write(next(values)), 1))
    took = time.monotonic() - began
    terms = [it for it in plant.log("--events") if it.get("event") == "term"]
    leads = [(it["time"][14:19], it.get("leader") or it.get("node")) for it in terms]
    verdict(took > 15, f"cut {leader}; writes stopped for {took:.0f} s; leaders: {leads}")
