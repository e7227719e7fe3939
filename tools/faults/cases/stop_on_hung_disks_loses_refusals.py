"""Two disks hang under a long deadline, so that the third node has not yet missed its quorum when
it is stopped. A host that may not write has just sent it more than it logs whole.

The right result is that the chain has a record or a count for each, though those two nodes crash
and then elect a leader.
"""

from ..case import Expect
from ..denials import DENIED, RULES, judge_count, pipeline
from ..disks import frozen, start_on_disk
from ..modbus import Device, Station
from ..plant import DEVICE, PORT, Plant, cell

BUG = 1331
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(cell() + RULES, "deadline_ms = 10000")
    disks = {node: start_on_disk(plant, node) for node in "ab"}
    plant.start("c")
    plant.await_health()
    station = Station((plant.address("c"), PORT), source="127.0.1.9")
    with frozen(list(disks.values()) if trigger else []):
        pipeline(station, DENIED)
        plant.stop("c")
        for node in disks:
            plant.processes[node].kill()
    for node, disk in disks.items():
        plant.kill(node)
        plant.start(node, f"{disk}/data")
    plant.leader()
    judge_count(plant, len(DENIED))
