"""A node's firewall rejects unlisted outgoing connections, and so answers its pings. Its own cable
is cut for 2 s.

The right result is that the command which a station gave up on never runs.
"""

import time

from ..abandoning import Abandoning
from ..case import Expect, shell
from ..network import lose
from ..plant import NODES

BUG = 32
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    node = max(set(NODES) - {site.plant.leader()})
    rule = "tcp flags & (syn | ack) == syn tcp dport != { 9, 502, 7400, 7401 }"
    chain = f"type filter hook output priority 0; {rule} {'reject' if trigger else 'drop'};"
    shell(f"nft 'table ip wall {{ chain out {{ {chain} }}; }}'", node)
    screen = site.screen(site.plant.address(node))
    lose(f'iifname "{node}-eth0"', f'oifname "{node}-eth0"')
    site.give_up(screen)
    time.sleep(1.6)
    lose()
    site.judge(node)
