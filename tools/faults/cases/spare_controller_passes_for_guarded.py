"""The mixer is replaced by a spare with its address, which is plugged into the stations' switch.

The right result is a report that doesn't call that time guarded. In the control the spare is on the
isolated switch, and the time is guarded.
"""

import time

from ..bypass import command, guarded_retrofit, is_guarded_since, now
from ..case import Expect, require, shell, verdict, within
from ..modbus import Device
from ..network import plug
from ..retrofit import PLACES

BUG, EXPECT = 1860, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()
    shell("ip link set mixer-eth0 down")
    plug("spare", f"{PLACES['mixer'][0]}/24", "front" if trigger else "isolated")
    Device(PLACES["mixer"], "spare")
    start = now()
    if trigger:
        require(within(60, lambda: command(2)), "no write reached the spare")
    else:
        time.sleep(12)
    is_right = within(40, lambda: is_guarded_since(plant, start) != trigger, 1)
    verdict(not is_right, f"the spare is on the stations' switch: {trigger}")
