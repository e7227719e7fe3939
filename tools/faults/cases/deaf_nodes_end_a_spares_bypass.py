"""A spare with the mixer's address is on the stations' switch, and the mixer still on the isolated
one. One node and then two stop hearing the spare (control: all go on hearing it). At last it is
unplugged.

The right result is a lapse that lasts until then, and no longer.
"""

import time

from ..bypass import guarded_retrofit, is_guarded_since, now
from ..case import Expect, require, shell, verdict, within
from ..network import lose, plug
from ..plant import PATIENCE
from ..retrofit import PLACES

BUG, EXPECT = 1867, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()
    plug("spare", f"{PLACES['mixer'][0]}/24")

    def noting(event: str) -> set[str]:
        return {it["node"] for it in plant.log("--events") if it["event"] == event}

    require(within(PATIENCE, lambda: len(noting("unguarded")) == 3, 1), "a node sees no spare")
    for deaf in ("b", "ab"):
        if trigger:
            lose(*(f"iifname spare-eth0 oifname {node}-eth0" for node in deaf))
        # A node gives a host up after three probes, which are a second apart.
        time.sleep(8)
        if noting("guarded") or is_guarded_since(plant, now()):
            verdict(True, f"the lapse has ended, since these nodes are deaf: {deaf}")
    shell("ip link set spare-eth0 down")
    has_ended = within(PATIENCE, lambda: is_guarded_since(plant, now()), 1)
    verdict(not has_ended, f"the lapse ends with the spare: {has_ended}")
