"""A node's own cable is cut for a second while the node is paused, and a station gives up on a
command.

The right result is that the command never runs, as when the node is awake.
"""

import time
from signal import SIGCONT, SIGSTOP

from ..abandoning import Abandoning
from ..case import Expect
from ..network import lose
from ..plant import NODES

BUG = 32
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    node = max(set(NODES) - {site.plant.leader()})
    screen = site.screen(site.plant.address(node))
    if trigger:
        site.plant.signal(node, SIGSTOP)
    lose(f'iifname "{node}-eth0"', f'oifname "{node}-eth0"')
    site.give_up(screen)
    time.sleep(0.5 if trigger else 5)
    lose()
    site.plant.signal(node, SIGCONT)
    site.judge(node)
