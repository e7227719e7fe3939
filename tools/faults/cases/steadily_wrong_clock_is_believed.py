"""The stations' node has a clock that is 7 s slow, and later one that is 7 s fast. The other two are
right. Under each, three values are written in turn. In the control all clocks are right.

The right result is that `state` is certain of each value in its time, and that `status` names the clock.
"""

from ..case import Expect, verdict
from ..clocks import Clock, hold, start_with_wrong_c, status_says, value_at
from ..modbus import Device
from ..plant import DEVICE, Plant

BUG, EXPECT = 2081, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant, is_named = Plant(), True
    times: dict[int, str] = {}
    start_with_wrong_c(plant, Clock(-7 * trigger))
    for values, words in [((1, 2, 3), "7 s slow"), ((4, 5, 6), "7 s fast")]:
        times |= {value: hold(plant, value, "c") for value in values}
        is_named &= not trigger or status_says(plant, words)
        plant.stop("c")
        plant.start("c", under=Clock(7 * trigger).under)
    states = [value_at(plant, at) for at in times.values()]
    verdict(states != list(times) or not is_named, f"state gave {states}; named: {is_named}")
