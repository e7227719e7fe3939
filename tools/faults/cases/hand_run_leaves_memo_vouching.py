"""Two nodes get larger disks. Each service is stopped, its folder is copied, and the node is run by
hand on the copy, so with another boot memo than the packaged unit's. 20 writes are confirmed while
c is down. Then the services are started again, still on their old folders (control: on the copies).

The right result is that the cell waits, or still has those writes: NODE.ran names the later run.
"""

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, NODES, Plant

BUG = 1325
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant()

    def serve(node: str, data: str) -> None:
        (memo := plant.folder / f"memo-{node}").mkdir(exist_ok=True)
        plant.start(node, data, ["env", f"QGATE_MEMO_DIR={memo}"])

    for node in NODES:
        serve(node, node)
    require(plant.takes(write(1)), "the cell did not start")
    for node in "ab":
        plant.stop(node)
        shell(f"cp -a {node} large-{node}", cwd=plant.folder)
        plant.start(node, f"large-{node}")
        plant.await_health()
        require(plant.takes(write(2), node), "the copy took no write")
    plant.stop("c")
    values = range(100, 120)
    require(all(plant.takes(write(value)) for value in values), "a write was not confirmed")
    plant.stop_all()
    folders = list(NODES) if trigger else ["large-a", "large-b", "c"]
    for node, data in zip(NODES, folders, strict=True):
        serve(node, data)
    if not plant.takes(write(3), seconds=20):
        verdict(not trigger, f"the cell waits: {plant.qgate('status', FILE).stdout}")
    lost = set(values) - {line["values"][0] for line in plant.log()}
    plant.await_health()
    plant.stop_all()
    checked = plant.qgate("verify", FILE, *folders)
    verdict(
        lost and "LOSS" not in checked.stdout,
        f"{len(lost)} confirmed writes are gone; status gave 0 and verify {checked.returncode}",
    )
