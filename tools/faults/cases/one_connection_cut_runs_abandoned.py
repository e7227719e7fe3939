"""The second of a machine's two connections is cut for a moment, and the first is not. Its station
gives up on a command, which its TCP delivers later.

The right result is that the command never runs.
"""

import time

from ..abandoning import Abandoning
from ..case import Expect
from ..network import lose

BUG = 90
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    _spared, screen = (site.screen(site.plant.address("a")) for _ in range(2))
    port = screen.sock.getsockname()[1]
    lose(f"tcp sport {port}", f"tcp dport {port}")
    site.give_up(screen)
    time.sleep(0 if trigger else 5)
    lose()
    site.judge("a")
