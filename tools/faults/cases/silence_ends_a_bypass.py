"""A bypassed mixer is switched off for 8 s, and comes back on the stations' switch. In the control
it stays on. Then its cable is moved back.

The right result is a lapse that lasts until that repair, and no longer.
"""

import time

from ..bypass import command, guarded_retrofit, is_guarded_since, names_a_bypass, now
from ..case import Expect, require, shell, verdict, within

BUG, EXPECT = 1361, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()
    shell("ip link set mixer-eth0 master front")
    require(within(60, lambda: names_a_bypass(plant), 1), "status sees no bypass")
    require(within(20, lambda: not is_guarded_since(plant, now()), 1), "no node notes it")
    if trigger:
        shell("ip link set mixer-eth0 down")
    time.sleep(8)
    shell("ip link set mixer-eth0 up")
    require(within(20, lambda: command(2)), "no write reached the mixer")
    ends = sum(it["event"] == "guarded" for it in plant.log("--events"))
    has_lasted = not ends and not is_guarded_since(plant, now())
    shell("ip link set mixer-eth0 master isolated; bridge link set dev mixer-eth0 isolated on")
    has_ended = within(60, lambda: is_guarded_since(plant, now()), 1)
    verdict(not (has_lasted and has_ended), f"it lasted: {has_lasted}; it ended: {has_ended}")
