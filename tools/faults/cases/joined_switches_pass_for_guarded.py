"""A cable joins the isolated switch to the stations', so they reach every controller.

The right result is a report that doesn't call that time guarded. In the control only one node's
second cable is on the stations' switch, and the time is guarded.
"""

import time

from ..bypass import guarded_retrofit, is_guarded_since, now
from ..case import Expect, shell, verdict, within

BUG, EXPECT = 1860, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()
    start = now()
    if trigger:
        shell(
            "ip link add patch0 type veth peer name patch1\n"
            "ip link set patch0 master front up; ip link set patch1 master isolated up"
        )
    else:
        shell("ip link set c-eth1 master front")
        time.sleep(15)
    is_right = within(40, lambda: is_guarded_since(plant, start) != trigger, 1)
    verdict(not is_right, f"the switches are joined: {trigger}")
