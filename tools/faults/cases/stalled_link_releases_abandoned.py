"""A station's uplink keeps its frames for over a second, and then delivers them all. Among them is
a poll. By Nagle's rule, the station's TCP keeps a command back until that poll is acknowledged,
which takes 60 ms on its link. The station has given up on both.

The right result is that the command never runs.
"""

import socket
import time

from ..abandoning import OLD, Abandoning, stall_uplink
from ..case import Expect, require
from ..modbus import Station, read, write
from ..plant import PORT
from ..wireless import plug_distant

BUG = 350
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    plug_distant("panel", "10.9.0.22/24", 0.06)
    panel = Station((site.plant.address("a"), PORT), "panel")
    panel.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 0)
    require(panel.ask(write(1)), "the first write got no answer")
    time.sleep(1)
    if trigger:
        stall_uplink("panel", True)
        time.sleep(0.3)
        require(not panel.ask(read(), wait=0.5), "a poll passed the stall")
        require(not panel.ask(write(OLD), wait=0.3), "a write passed the stall")
        stall_uplink("panel", False)
    site.judge("a")
