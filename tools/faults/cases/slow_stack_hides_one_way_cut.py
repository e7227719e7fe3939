"""For 3.2 s nothing reaches a machine whose TCP repeats after 300 ms. Its stations begin to send
just under a second into the cut, and give up on the command that waits behind their first request.

The right result is that the command never runs.
"""

import socket
import time

from ..abandoning import OLD, SCREEN, SCREEN_ADDRESS, Abandoning
from ..case import Expect, shell
from ..modbus import read, write
from ..network import lose

BUG = 241
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    shell("ip route replace 10.9.0.0/24 dev eth0 rto_min 300ms", SCREEN)
    screens = [site.screen(site.plant.address("a")) for _ in range(6)]
    time.sleep(0.05)
    lose(f"ip daddr {SCREEN_ADDRESS}", *([] if trigger else [f"ip saddr {SCREEN_ADDRESS}"]))
    heals_at = time.monotonic() + 3.2
    time.sleep(0.7)
    for screen in screens:
        screen.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 0)
        screen.send(read())
        screen.send(write(OLD))
        time.sleep(0.05)
    time.sleep(heals_at - time.monotonic())
    lose()
    site.judge("a")
