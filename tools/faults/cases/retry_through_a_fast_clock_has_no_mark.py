"""A write through node a runs and gets no answer. The station tries again under a new id through node
c, whose clock is 90 s fast (control: right), and that runs too.

The right result is that the log names the first run as the second's `retry_of`.
"""

from typing import Any

from ..case import Expect, require, verdict, within
from ..clocks import Clock, start_with_wrong_c
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, Plant

BUG, EXPECT = 1370, Expect.SOUND


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant()
    start_with_wrong_c(plant, Clock(90 * trigger))
    device.answer = lambda it: None if it.pdu == write(7) else usual_answer(it)
    first = plant.station("a")
    require(first.ask(write(7), 3, transaction=100) is None, "the first try was answered")
    require(device.values().count(7) == 1, "the first try did not run")
    first.sock.close()
    device.answer = usual_answer
    ids = iter(range(101, 200))
    is_confirmed = within(20, lambda: plant.station("c").ask(write(7), 3, next(ids)))
    require(is_confirmed and device.values().count(7) == 2, "the retry did not run")

    def both_runs() -> list[Any]:
        runs = [it for it in plant.log("--outcome", "forwarded") if it["values"] == [7]]
        return runs if len(runs) == 2 else []

    ran = require(within(20, both_runs), "the log lacks a run")
    index, mark = ran[0]["index"], ran[1]["retry_of"]
    verdict(mark != index, f"the first run has index {index}, and the retry has retry_of {mark}")
