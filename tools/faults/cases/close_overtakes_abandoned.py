"""A command is lost on the second of a machine's two connections. Its station closes that, and the
FIN arrives before the command's repeat.

The right result is that the command never runs.
"""

import time

from ..abandoning import COMMANDS, OLD, Abandoning
from ..case import Expect
from ..modbus import write
from ..network import lose

BUG = 90
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    _probed, screen = (site.screen(site.plant.address("a")) for _ in range(2))
    lose(COMMANDS)
    if trigger:
        screen.send(write(OLD))
    screen.sock.close()
    time.sleep(1)
    lose()
    site.judge("a")
