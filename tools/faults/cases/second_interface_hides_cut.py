"""A node's own cable is cut for a second, while a panel on its second interface goes on polling.

The right result is that the command which a station gave up on never runs.
"""

import time

from ..abandoning import Abandoning
from ..case import Expect, background
from ..modbus import Station, read
from ..network import lose, plug
from ..plant import NODES, PORT

BUG = 202
EXPECT = Expect.SOUND


def poll(panel: Station) -> None:
    while True:
        panel.ask(read(), wait=0.1)
        time.sleep(0.05)


def run(trigger: bool) -> None:
    site = Abandoning()
    node = max(set(NODES) - {site.plant.leader()})
    plug(node, "10.9.1.1/24", "back", "eth1")
    plug("panel", "10.9.1.2/24", "back")
    if trigger:
        background(poll, Station(("10.9.1.1", PORT), "panel"))
    screen = site.screen(site.plant.address(node))
    lose(f'iifname "{node}-eth0"', f'oifname "{node}-eth0"')
    site.give_up(screen)
    time.sleep(0.7)
    lose()
    site.judge(node)
