"""A transfer slowly fills the queue of a station without DSACK to 0.7 s, and ends. A `run_once` dose
lies in that queue past the station's timeout, and is retried. (Control: there is no transfer.)

The right result is that each dose runs once.
"""

import socket
import time

from ..abandoning import SCREEN
from ..case import Expect, shell, take_priority
from ..dosing import Dosing
from ..modbus import Station, write
from ..network import inside
from ..plant import NETWORK_DEVICE

BUG, EXPECT = 1805, Expect.SOUND
SO_SNDBUFFORCE = 32
# The link carries a thousand such packets a second, and gets a sixth more.
PAYLOAD, RATE, SECONDS = bytes(958), 1000 * 7 / 6, 4.2


def run(trigger: bool) -> None:
    take_priority()
    site = Dosing("tcp_dsack")
    shell("tc qdisc add dev eth0 root tbf rate 8mbit burst 1600 limit 4m", SCREEN)
    with inside(SCREEN):
        transfer = socket.socket(type=socket.SOCK_DGRAM)
    transfer.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 23)

    def dose(screen: Station, value: int) -> bool:
        time.sleep(1)
        start, sent = time.monotonic(), 0
        while trigger and (elapsed := time.monotonic() - start) < SECONDS:
            while sent < elapsed * RATE:
                transfer.sendto(PAYLOAD, (NETWORK_DEVICE[0], 9))
                sent += 1
            time.sleep(0.002)
        return bool(screen.ask(write(value), 0.5))

    site.judge_doses(dose)
