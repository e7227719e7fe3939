"""Only one node hears a bypass, and notes it. That node is then killed (control: it stays), and the
bypass is mended.

The right result is that the other two end the lapse, and only once it is mended.
"""

from ..bypass import guarded_retrofit, is_guarded_since, now
from ..case import Expect, require, shell, verdict, within
from ..network import lose
from ..plant import PATIENCE

BUG, EXPECT = 2381, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()

    def noting() -> set[str]:
        return {it["node"] for it in plant.log("--events") if it["event"] == "unguarded"}

    lose(*(f"iifname mixer-eth0 oifname {node}-eth0" for node in "ab"))
    shell("ip link set mixer-eth0 master front")
    require(within(PATIENCE, lambda: noting() == {"c"}, 1), "node c is not alone in noting it")
    if trigger:
        plant.kill("c")
    if within(5, lambda: is_guarded_since(plant, now()), 1):
        verdict(True, "the lapse has ended before the repair")
    shell("ip link set mixer-eth0 master isolated; bridge link set dev mixer-eth0 isolated on")
    has_ended = within(PATIENCE, lambda: is_guarded_since(plant, now()), 1)
    verdict(not has_ended, f"the lapse ends with the repair: {has_ended}")
