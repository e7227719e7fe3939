"""A cell that has run, and then gets three empty disks or three other nodes."""

from collections.abc import Iterable

from .case import require, verdict
from .modbus import Device, write
from .plant import DEVICE, NODES, Plant

SPARES = "def"


def run_once(plant: Plant) -> None:
    """Starts the cell's first nodes, and logs a write."""
    Device(DEVICE)
    for node in NODES:
        plant.start(node)
    require(plant.takes(write(1)), "a healthy cell took no write")


def judge_empty(plant: Plant, nodes: Iterable[str]) -> None:
    """Starts only these nodes, on empty folders. If they take a write, it is in a second chain."""
    plant.stop_all()
    for node in nodes:
        plant.start(node, f"empty-{node}")
    has_begun = plant.takes(write(2), min(nodes), 10)
    require(all(node.poll() is None for node in plant.processes.values()), "a node has exited")
    verdict(has_begun, f"the empty nodes {'began a second chain' if has_begun else 'wait'}")
