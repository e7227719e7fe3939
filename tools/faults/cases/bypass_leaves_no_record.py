"""A guarded mixer's cable is moved to the stations' switch, where a station writes to it.

The right result is a report that doesn't call that time guarded. The control leaves the cable alone.
"""

from ..bypass import command, guarded_retrofit, is_guarded_since, names_a_bypass, now
from ..case import Expect, require, shell, verdict, within
from ..plant import CELL, FILE

BUG, EXPECT = 1361, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()
    start = now()
    if trigger:
        shell("ip link set mixer-eth0 master front")
        require(within(60, lambda: names_a_bypass(plant), 1), "status sees no bypass")
    command(2)

    def is_right() -> bool:
        state = plant.succeed("state", FILE, "--cell", CELL, "--controller", "mixer")
        return {not is_guarded_since(plant, start), "past the gate" in state} == {trigger}

    verdict(not within(20, is_right, 1), f"the cable was moved: {trigger}")
