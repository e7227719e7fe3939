"""A station is cut off for over 3 s, and halfway through its idle connection is handed over.

The right result is that the command which it gave up on never runs.
"""

import time

from ..abandoning import SCREEN_ADDRESS, SCREENS_CABLE, Abandoning
from ..case import Expect, shell
from ..network import lose
from ..plant import NODES

BUG = 32
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    floating = "10.9.0.50"
    site = Abandoning(f'floating_address = "{floating}"')
    screen = site.screen(floating, 502)
    time.sleep(0.1)
    holder = next(it for it in NODES if SCREEN_ADDRESS in shell("ss -Htn sport = :502", it))
    # A router would answer ARP, and learn of the move.
    lose(*[f"{cable} ip protocol tcp" for cable in SCREENS_CABLE])
    site.give_up(screen)
    time.sleep(1.7)
    if trigger:
        site.plant.stop(holder)
    time.sleep(1.2)
    lose()
    site.judge(max(set(NODES) - {holder}))
