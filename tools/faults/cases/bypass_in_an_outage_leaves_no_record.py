"""Two nodes are down. The mixer's cable is moved to the stations' switch, and back before they return.

The right result is a report that doesn't call that time guarded. The control stops only one node.
"""

import time

from ..bypass import command, guarded_retrofit, is_guarded_since, names_a_bypass, now
from ..case import Expect, require, shell, verdict, within

BUG, EXPECT = 1361, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()
    away = "ab" if trigger else "a"
    for node in away:
        plant.stop(node)
    time.sleep(2)
    start = now()
    shell("ip link set mixer-eth0 master front")
    is_seen = within(40, lambda: names_a_bypass(plant), 1)
    require(within(20, lambda: command(2)), "no write reached the mixer")
    time.sleep(2)
    shell("ip link set mixer-eth0 master isolated; bridge link set dev mixer-eth0 isolated on")
    for node in away:
        plant.start(node)
    plant.await_health()
    is_noted = within(20, lambda: not is_guarded_since(plant, start), 1)
    verdict(not (is_seen and is_noted), f"status saw it: {is_seen}; a report has it: {is_noted}")
