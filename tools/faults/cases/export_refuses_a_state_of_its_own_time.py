"""A batch server sets a value through node a every second for six seconds, and a panel then makes one
write through node b. An auditor exports that time, and asks the file for the state and a report in
its middle.

The right result is that the export gives both. In the control the panel uses node a too.
"""

import time

from ..answers import now
from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, PATIENCE, Plant

BUG, EXPECT = 4058, Expect.FAULT


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(0)), "a write was not confirmed")
    time.sleep(2)
    times = []
    for value in range(1, 7):
        times.append(now())
        require(plant.takes(write(value)), "a write was not confirmed")
        time.sleep(1)
    require(plant.takes(write(1, 9), "b" if trigger else "a"), "a write was not confirmed")
    span = "--from", times[0], "--to", now()

    def is_exported() -> bool:
        done = plant.qgate("export", FILE, "--cell", CELL, *span)
        (plant.folder / "export").write_text(done.stdout)
        is_whole = done.returncode == 0 and "Left out" not in done.stderr
        return is_whole and plant.qgate("verify", FILE, "export").returncode == 0

    time.sleep(2)
    require(within(PATIENCE, is_exported, 1), "no export verifies")
    state = plant.qgate("state", FILE, "export", "--cell", CELL, "--at", times[3])
    report = plant.qgate("report", FILE, "export", "--cell", CELL, "--from", times[3])
    codes = state.returncode, report.returncode
    verdict(any(codes), f"exit codes {codes} for {times[3]}: {state.stderr.splitlines()[-1:]}")
