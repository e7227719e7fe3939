"""After a boot, a node refuses to start, since its machine forwards to the oven (control: it
doesn't forward). A station still sends its datagrams there.

The right result is that none reaches the oven.
"""

from ..case import Expect, require, shell, verdict, within
from ..datagrams import bound, passes
from ..plant import FLOOR
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1326, Expect.SOUND
OVEN = PLACES["oven"]


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    oven, floor = bound("oven", OVEN), bound(FLOOR, ("", 0))
    mac = shell("ip -br link show eth0", "a").split()[2]
    shell(f"ip neigh replace {OVEN[0]} lladdr {mac} dev eth0", FLOOR)
    shell(f"ip route add {OVEN[0]} dev eth1; sysctl net.ipv4.ip_forward={int(trigger)}", "a")
    plant.start("a")
    require(not trigger or plant.processes["a"].wait(), "the node didn't refuse to start")
    arrives = within(3, lambda: passes(floor, oven))
    verdict(arrives, f"a datagram passes unlogged: {arrives}")
