"""A UDP station counts its ids, and the answer to its write is lost beyond the node's own cable. It
sends the same frame again, from another port and to another node.

The right result is one run. In the control it has the answer, polls, and gives the command again.
"""

import contextlib
import socket

from ...blackbox.wire import Frame
from ..abandoning import SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import read, write
from ..network import inside, lose
from ..plant import PORT

BUG, EXPECT = 1511, Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning("udp_stations = true")
    require(site.plant.takes(write(1)), "a healthy cell took no write")

    def connect(node: str) -> socket.socket:
        with inside(SCREEN):
            sock = socket.socket(type=socket.SOCK_DGRAM)
        sock.settimeout(1)
        sock.connect((site.plant.address(node), PORT))
        return sock

    def is_answered(sock: socket.socket, transaction: int, pdu: bytes) -> bool:
        sock.send(Frame(transaction, 1, pdu).encode())
        with contextlib.suppress(OSError):
            return bool(sock.recv(300))
        return False

    station = connect("a")
    for transaction in range(1, 21):
        is_answered(station, transaction, read())
    if trigger:
        lose(SCREENS_CABLE[1])
    require(is_answered(station, 21, write(77)) != trigger, "the first try went otherwise")
    lose()
    require(within(2, lambda: 77 in site.device.values()), "the first try never ran")
    if not trigger:
        is_answered(station, 22, read())
    is_answered(connect("b"), 21, write(77))
    runs = site.device.values().count(77)
    verdict(runs != (1 if trigger else 2), f"the command ran {runs} times")
