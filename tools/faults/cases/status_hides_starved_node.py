"""A node shares one core with neighbours that have a far higher priority, and then gets its cores
back.

The right result is that `status` says that it was kept off its cores, and not that it was paused.
"""

import contextlib
import os

from ..case import Expect, shell, verdict, within
from ..modbus import Device
from ..plant import DEVICE, Plant

BUG = 701
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(settings="deadline_ms = 200").start_all()
    pid, cores = plant.processes["b"].pid, sorted(os.sched_getaffinity(0))

    def schedule(allowed: list[int], policy: int) -> None:
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            # A thread may end meanwhile.
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, allowed)
                os.sched_setscheduler(thread, policy, os.sched_param(0))

    def says(words: str) -> bool:
        return any(words in it["title"] and "b" in it["nodes"] for it in plant.status()["problems"])

    def is_named_after_a_spell() -> bool:
        schedule(cores[-1:], os.SCHED_IDLE)
        neighbour = f"timeout 4 taskset -c {cores[-1]} sh -c 'while :; do :; done' & "
        shell(3 * neighbour + "wait")
        schedule(cores, os.SCHED_OTHER)
        return says("off its cores")

    # The scheduler decides how much of a spell goes in long waits, and they must add up to 3 s.
    is_missed = trigger and not within(40, is_named_after_a_spell)
    verdict(is_missed or says("paused"), f"the node is named: {says('off its cores')}")
