"""What the running nodes tell an auditor of the first cell."""

import html
import json
import re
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


def findings(page: str) -> str:
    """What a report says of the guard, the changes and the writes."""
    page = re.sub(r"<style>.*?</style>|<svg.*?</svg>", "", page, flags=re.DOTALL)
    text = " ".join(html.unescape(re.sub(r"<[^>]+>", " ", page)).split())
    return text[text.find("Guard") : text.find(" Records ")]
