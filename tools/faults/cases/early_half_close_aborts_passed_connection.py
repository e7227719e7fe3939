"""A passed connection is reset if its station ends its own half before the controller's handshake is over.

1. A controller sends a report to whoever connects to its port 9000, which is passed. Its handshake
   takes a moment: on a virtual cable, that needs the first SYN to be lost.
2. A station connects, and ends its half at once, as `nc -N HOST 9000 < /dev/null` does (control: it
   doesn't).

Right: it gets the report, as it does directly.
"""

import socket

from ..case import Expect, background, require, shell, verdict, within
from ..modbus import Device, Station
from ..network import inside, plug
from ..plant import FLOOR, NETWORK_DEVICE, Plant, cell, controller

BUG = 1507
EXPECT = Expect.SOUND
SETTINGS = 'floating_address = "10.9.0.50"\npass = [{ tcp = 9000, stations = ["floor"] }]'
STATION = '[[station]]\nname = "floor"\nhosts = ["10.9.0.20"]\n'
LOSE_FIRST_SYN = """nft 'table ip f { set seen { type inet_service; flags dynamic; };
chain i { type filter hook input priority 0;
tcp dport 9000 tcp sport != @seen add @seen { tcp sport } drop; }; }'"""


def fetch(host: str, half_closes: bool) -> bytes:
    try:
        sock = Station((host, 9000), FLOOR).sock
        if half_closes:
            sock.shutdown(socket.SHUT_WR)
        return sock.recv(99)
    except OSError:
        return b""


def run(trigger: bool) -> None:
    oven = controller(address=NETWORK_DEVICE, settings=SETTINGS)
    plant = Plant(cell(controllers=oven) + STATION, on_network=True)
    plug("oven", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "oven")
    shell(LOSE_FIRST_SYN, "oven")
    with inside("oven"):
        listener = socket.create_server(("10.9.0.10", 9000))

    def serve() -> None:
        while True:
            with listener.accept()[0] as sock:
                sock.sendall(b"report")

    background(serve)
    plant.start_all()
    require(fetch("10.9.0.10", True), "it doesn't work directly")
    require(within(60, lambda: fetch("10.9.0.50", False)), "nothing is passed")
    reports = sum(bool(fetch("10.9.0.50", trigger)) for _ in range(5))
    verdict(not reports, f"{reports} of 5 connections brought the report")
