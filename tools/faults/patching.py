"""The question that the manual's loop for patching asks."""

from .case import within
from .plant import FILE, Plant

# A hiccup or two on a busy machine count against a node for up to a minute.
PATIENCE = 180


def can_stop(plant: Plant, node: str) -> bool:
    return plant.qgate("status", FILE, "--can-stop", node).returncode == 0


def gets_a_yes(plant: Plant, node: str, seconds: float = PATIENCE) -> bool:
    return within(seconds, lambda: can_stop(plant, node), gap=0.5)
