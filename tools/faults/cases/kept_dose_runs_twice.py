"""A station without SACK sends a `run_once` dose into a cut, on its first connection. It times out
after 500 ms, its TCP then delivers the dose, and it retries. (Control: there is no cut.)

The right result is that each dose runs once.
"""

import socket

from ..case import Expect, require
from ..dosing import Dosing
from ..modbus import Station, write
from ..network import lose

BUG, EXPECT = 1804, Expect.SOUND
# The switch loses packets with this TTL, so the cut begins and ends exactly around the dose.
LOST_TTL = 33


def run(trigger: bool) -> None:
    site = Dosing("tcp_sack")
    lose(f"ip ttl {LOST_TTL}")

    def dose(screen: Station, value: int) -> bool:
        screen.sock.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, LOST_TTL if trigger else 64)
        is_answered = bool(screen.ask(write(value), 0.5))
        require(not (trigger and is_answered), "a write passed the cut")
        screen.sock.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 64)
        return is_answered

    site.judge_doses(dose)
