"""A guarded mixer's cable is on the stations' switch only for as long as one write takes. It and the
station know each other's hardware addresses.

The right result is a report that doesn't call that time guarded. A probe may come just then, so the
case takes up to six tries. The control leaves the cable there until a node has seen it.
"""

import time

from ..bypass import guarded_retrofit, introduce, is_guarded_since, move_mixer, names_a_bypass, now
from ..case import Expect, require, take_priority, verdict, within
from ..modbus import Station, write
from ..plant import FLOOR, PATIENCE
from ..retrofit import PLACES

BUG, EXPECT = 4061, Expect.FAULT


def run(trigger: bool) -> None:
    take_priority()
    plant, mixer = guarded_retrofit()
    introduce()
    for value in range(2, 8 if trigger else 3):
        require(within(PATIENCE, lambda: is_guarded_since(plant, now()), 1), "a lapse doesn't end")
        start = now()
        with move_mixer():
            if not trigger:
                require(within(PATIENCE, lambda: names_a_bypass(plant), 1), "status sees none")
                time.sleep(2)
            Station(PLACES["mixer"], FLOOR).ask(write(value), 5)
        require(value in mixer.values(), "the write didn't reach the mixer")
        if not within(5, lambda: not is_guarded_since(plant, start), 1):  # noqa: B023
            verdict(True, "a time with a write past the gate is guarded throughout")
    verdict(False, "each bypass has its lapse")
