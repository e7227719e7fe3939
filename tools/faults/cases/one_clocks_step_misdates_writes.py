"""Node c takes writes all the time, while its clock is set forward by ten minutes, and then back by
twenty (control: never). Then all three clocks are set forward by an hour.

The right result is that each write has its true time until two clocks have changed. Then each node
notes the step, and dates its writes by the new time.
"""

import time

from ..case import Expect, require, verdict, within
from ..clocks import Clock, seconds
from ..modbus import Device, write
from ..plant import DEVICE, NODES, Plant

BUG, EXPECT = 2081, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant, clocks = Plant(), {node: Clock() for node in NODES}
    for node in NODES:
        plant.start(node, under=clocks[node].under)
    plant.await_health()
    time.sleep(2)
    station, sent = plant.station("c"), {}
    for value in range(1, 301):
        if trigger and value in (100, 200):
            clocks["c"].set(600 if value == 100 else -600)
        before = time.time()
        station.ask(write(value), 2)
        sent[value] = before - 0.5, time.time() + 0.5
        time.sleep(0.01)
    ran = {it["values"][0]: seconds(it) for it in plant.log("--outcome", "forwarded")}
    require(len(ran) > 250, "few writes ran")
    wrong = [it for it, at in ran.items() if not sent[it][0] <= at <= sent[it][1]]

    def steppers() -> list[str]:
        return sorted(it["node"] for it in plant.log("--events") if "clock_step" in it.values())

    early = steppers()
    for clock in clocks.values():
        clock.set(3600)
    follows = within(20, lambda: steppers() == list(NODES)) and plant.takes(write(999), "c")
    follows = follows and seconds(plant.log()[-1]) - time.time() > 3590
    figure = f"{len(wrong)} writes are misdated; steps by {early}; all follow two clocks: {follows}"
    verdict(wrong or early or not follows, figure)
