"""A station writes without a pause, and all three nodes are killed at once, five times over
(control: they are stopped). Their newest records then have no heads.

The right result is that `qgate verify` passes each folder alone, and finds in all three together a
second node's word for each record. The same holds while the nodes run.
"""

import time
from itertools import takewhile
from signal import SIGKILL, SIGTERM
from threading import Event

from ..case import Expect, background, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, PATIENCE, Plant

BUG, EXPECT = 1363, Expect.SOUND


def run(trigger: bool) -> None:
    plant, device, faults = Plant(), Device(DEVICE), []

    def flood(has_ended: Event) -> None:
        station = plant.station()
        # A restart of all three nodes holds the first writes back (bug 476).
        for value in takewhile(lambda _: not has_ended.is_set(), range(65536)):
            station.ask(write(value), 2)

    def check(when: str) -> None:
        for folders in (*NODES, NODES):
            done = plant.qgate("verify", FILE, *folders)
            if done.returncode or (folders == NODES and "word of one node" in done.stdout):
                faults.append(f"{folders} {when}: {done.stdout}{done.stderr}")

    for _ in range(5):
        plant.start_all()
        due = len(device.values()) + 100
        background(flood, has_ended := Event())
        require(within(PATIENCE, lambda: len(device.values()) > due), "no writes")  # noqa: B023
        check("while they run")
        time.sleep(0.3)
        for node in NODES:
            plant.signal(node, SIGKILL if trigger else SIGTERM)
        for node in NODES:
            plant.processes.pop(node).wait()
        has_ended.set()
        check("afterwards")
    verdict(faults, f"these checks failed: {faults}")
