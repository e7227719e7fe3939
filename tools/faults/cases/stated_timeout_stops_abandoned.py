"""A station waits for only 150 ms, and `station_timeout_ms` says so. Its command is lost for that
long, and its TCP then repeats it. (Control: it waits for longer, and says so.)

The right result is that the command doesn't run, and that in the control it does.
"""

import socket
from functools import partial

from ..abandoning import COMMANDS, OLD, SCREEN, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import Station, write
from ..network import lose
from ..plant import PORT

BUG, EXPECT = 90, Expect.SOUND
# The switch loses commands with this TTL, and passes the answers to probes.
LOST_TTL = 33


def run(trigger: bool) -> None:
    site = Abandoning(f"station_timeout_ms = {150 if trigger else 3000}")
    lose(f"{COMMANDS} ip ttl {LOST_TTL}")

    def has_run(value: int) -> bool:
        return value in site.device.values()

    for value in range(OLD, OLD + 10):
        screen = Station((site.plant.address("a"), PORT), SCREEN)
        require(within(20, partial(screen.ask, write(1), 2)), "no write was taken")
        screen.sock.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, LOST_TTL)
        require(not screen.ask(write(value), 0.15), "a write passed the cut")
        screen.sock.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 64)
        within(1 if trigger else 5, partial(has_run, value))
        screen.sock.close()
    ran = [it for it in site.device.values() if it >= OLD]
    verdict(len(ran) != (0 if trigger else 10), f"{len(ran)} of 10 repeated commands ran")
