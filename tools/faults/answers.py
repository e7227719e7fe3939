"""What the running nodes tell an auditor of the first cell."""

import json
from datetime import UTC, datetime
from typing import Any

from .plant import CELL, FILE, Plant

GUARDED = "The gate ran throughout, and saw no bypass."


def now() -> str:
    return datetime.now(UTC).isoformat()


def state(plant: Plant, *options: str) -> list[Any]:
    lines = plant.succeed("state", FILE, "--cell", CELL, "--format", "jsonl", *options)
    return [json.loads(line) for line in lines.splitlines()]


def report(plant: Plant, *options: str) -> str:
    return plant.succeed("report", FILE, "--cell", CELL, *options)
