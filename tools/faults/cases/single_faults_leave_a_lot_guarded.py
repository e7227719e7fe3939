"""A lot begins, and its setpoint is written once. The leader is then killed, paused, rebooted and
given an empty disk, a follower is away for longer than a break takes, and all three are restarted
in turn. The control has no fault.

The right result is that the setpoint stays certain after each, and the lot guarded. At last all
three are stopped together, after which neither may be so.
"""

import shutil
import time
from collections.abc import Callable
from signal import SIGCONT, SIGSTOP

from ..answers import GUARDED, report, state
from ..case import Expect, folder, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, NODES, Plant

BUG, EXPECT = 1361, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    plant.succeed("note", FILE, "--cell", CELL, "--lot", "B-1", "--begin", "begun")
    require(plant.takes(write(1800, 40)), "no first write")
    memos = {node: folder() for node in NODES}

    def restart(node: str, away: float = 0) -> None:
        time.sleep(away)
        plant.start(node, under=["env", f"QGATE_MEMO_DIR={memos[node]}"])
        plant.await_health()

    def crash(node: str, away: float = 0) -> None:
        plant.kill(node)
        restart(node, away)

    def pause(node: str) -> None:
        plant.signal(node, SIGSTOP)
        time.sleep(3)
        plant.signal(node, SIGCONT)

    def reboot(node: str) -> None:
        memos[node] = folder()
        crash(node)

    def lose_disk(node: str) -> None:
        plant.kill(node)
        shutil.rmtree(plant.folder / node)
        restart(node)

    def keep_away(leader: str) -> None:
        crash(next(node for node in NODES if node != leader), 12)

    def roll(_: str) -> None:
        for node in NODES:
            plant.stop(node)
            restart(node)

    def answers() -> tuple[object, bool]:
        plant.await_health()
        require(plant.takes(write(1, 41)), "the cell takes no write")
        return state(plant)[0]["value"], GUARDED in report(plant, "--lot", "B-1")

    faults: list[Callable[[str], None]] = [roll, crash, pause, reboot, lose_disk, keep_away]
    for fault in faults if trigger else []:
        fault(plant.leader())
        if (found := answers()) != (1800, True):
            verdict(True, f"after {fault.__name__}, the value and the guard are {found}")
    before = answers()
    plant.stop_all()
    plant.start_all()
    found = answers()
    verdict((before, found) != ((1800, True), (None, False)), f"{before}, and after a stop {found}")
