"""A screen that may not write has used up a node's budget for forbidden writes. A batch server's rule lacks
the first setpoint of a recipe, which a panel has set. The server connects, is denied that one, and goes on.

The right result is that this lot doesn't start. The control leaves the screen out.
"""

from ..case import Expect, require, verdict
from ..modbus import Station, read, write
from ..network import plug
from ..recipes import FLOATING, PANEL, Server, running_oven

BUG, EXPECT = 4372, Expect.SOUND
STATIONS = """[[station]]
name = "batch"
hosts = ["10.9.0.20"]
write = ["*/* holding 0-8", "*/* holding 100"]
[[station]]
name = "panel"
hosts = ["10.9.0.21"]
write = ["*/* holding 0-9"]
"""


def run(trigger: bool) -> None:
    _, oven, server = running_oven(more=STATIONS)
    plug("screen", "10.9.0.22/24")
    panel, screen = Server(host=PANEL), Station(FLOATING, "screen")
    require(panel.writes(7, 9), "the panel's write failed")
    server.reconnect()
    for value in range(150 * trigger):
        screen.send(write(value, 50))
    screen.ask(read(), 0.05)
    server.station.ask(write(1, 9), 0.05)
    server.station.ask(read(), 1)
    require(server.download(1), "the download failed")
    server.start(1)
    verdict(1 in oven.lots, f"started: {1 in oven.lots}, with holding 9 at {oven.registers[9]}")
