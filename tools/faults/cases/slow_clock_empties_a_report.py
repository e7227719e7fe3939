"""A setpoint is changed, the cell is released and guarded again, the setpoint is changed once more,
and the controller rejects a write. One follower's clock is then set ten minutes back, while the
other two stay right. An auditor asks for a report on the time of those writes. In the control no
clock is set.

The right result is a report that has the release and the three writes, or else a refusal.
"""

import time

from ..answers import GUARDED, findings, now
from ..case import Expect, require, verdict
from ..clocks import Clock
from ..modbus import Device, usual_answer, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG, EXPECT = 4053, Expect.SOUND
REJECTED = bytes([0x86, 3])


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    device.answer = lambda it: REJECTED if it.pdu == write(4) else usual_answer(it)
    plant = Plant()
    clocks = {node: Clock() for node in plant.nodes}
    for node, clock in clocks.items():
        plant.start(node, under=clock.under)
    plant.await_health()
    require(plant.takes(write(1)), "a write was not confirmed")
    time.sleep(2)

    start = now()
    require(plant.takes(write(2)), "a write was not confirmed")
    plant.succeed("release", FILE, "--cell", CELL)
    time.sleep(2)
    plant.succeed("release", FILE, "--cell", CELL, "--undo")
    require(plant.takes(write(3)), "a write was not confirmed")
    require(plant.station().ask(write(4)) == REJECTED, "the last write was not rejected")
    time.sleep(2)
    end = now()
    time.sleep(2)

    if trigger:
        clocks[min(set(plant.nodes) - {plant.leader()})].set(-600)
    time.sleep(4)
    require(len(plant.log("--from", start, "--to", end)) == 3, "the log lacks a write of that time")
    done = plant.qgate("report", FILE, "--cell", CELL, "--from", start, "--to", end)
    said = findings(done.stdout)
    is_wrong = done.returncode == 0 and (GUARDED in said or "3 in all" not in said)
    verdict(is_wrong, f"exit code {done.returncode}: {said}")
