"""All nodes stop, and only a and c start again. The stations' node c has a clock that is 7 s fast
(control: right), and no third clock can say which is wrong. Four values are written in turn.

The right result is that `state` is certain of no wrong value, and that `status` says why.
"""

from ..case import Expect, require, verdict
from ..clocks import Clock, hold, status_says, value_at
from ..modbus import Device, write
from ..plant import DEVICE, Plant

BUG, EXPECT = 2081, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(9)), "the cell did not start")
    plant.stop_all()
    plant.start("a")
    plant.start("c", under=Clock(7 * trigger).under)
    times = {value: hold(plant, value, "c") for value in range(1, 5)}
    states = {value: value_at(plant, at) for value, at in times.items()}
    if not trigger:
        verdict(list(states.values()) != list(times), f"state gave {states}")
    is_wrong = any(given not in (value, None) for value, given in states.items())
    is_named = status_says(plant, "clock differs")
    verdict(is_wrong or not is_named, f"state gave {states}; status says why: {is_named}")
