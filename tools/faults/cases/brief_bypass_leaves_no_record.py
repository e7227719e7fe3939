"""A guarded mixer's cable is on the stations' switch only for as long as one write takes. It and
the station know each other's hardware addresses.

The right result is a report that doesn't call that time guarded. A probe may come just then, so
the case takes up to four tries. The control leaves the cable there until a node has seen it.
"""

import time

from ..bypass import guarded_retrofit, is_guarded_since, names_a_bypass, now
from ..case import Expect, require, shell, verdict, within
from ..modbus import Station, write
from ..plant import FLOOR
from ..retrofit import PLACES

BUG, EXPECT = 1861, Expect.FAULT


def run(trigger: bool) -> None:
    plant, mixer = guarded_retrofit()
    card = shell("cat /sys/class/net/eth0/address", "mixer").strip()
    shell(f"ip neigh replace {PLACES['mixer'][0]} lladdr {card} dev eth0", FLOOR)
    card = shell("cat /sys/class/net/eth0/address", FLOOR).strip()
    shell(f"ip neigh replace 10.9.0.20 lladdr {card} dev eth0", "mixer")
    for value in range(2, 6 if trigger else 3):
        require(within(60, lambda: is_guarded_since(plant, now()), 1), "a lapse doesn't end")
        start = now()
        shell("ip link set mixer-eth0 master front")
        if not trigger:
            require(within(60, lambda: names_a_bypass(plant), 1), "status sees no bypass")
            time.sleep(2)
        Station(PLACES["mixer"], FLOOR).ask(write(value), 5)
        shell("ip link set mixer-eth0 master isolated; bridge link set dev mixer-eth0 isolated on")
        require(value in mixer.values(), "the write didn't reach the mixer")
        if not within(5, lambda: not is_guarded_since(plant, start), 1):  # noqa: B023
            verdict(True, "a time with a write past the gate is guarded throughout")
    verdict(False, "each bypass has its lapse")
