"""A host that may not write sends more than its cell logs whole, and its node is then killed."""

import re
import time
from collections.abc import Iterable
from typing import NoReturn

from .case import verdict, within
from .modbus import Station, write
from .plant import FILE, PORT, Plant

RULES = '[[station]]\nname = "listed"\nhosts = ["127.0.0.1"]\nwrite = ["*/*"]\n'
DENIED = range(2000, 2400)


def pipeline(station: Station, values: Iterable[int]) -> None:
    for value in values:
        station.send(write(value))
        time.sleep(0.002)


def deny_and_end(plant: Plant, is_killed: bool) -> None:
    """Node a ends 3 s after the last denied write."""
    station = Station((plant.address("a"), PORT), source="127.0.1.9")
    pipeline(station, DENIED)
    time.sleep(3)
    (plant.kill if is_killed else plant.stop)("a")


def judge_count(plant: Plant, sent: int) -> NoReturn:
    """Starts the missing nodes. The chain must then have a record or a count for each write."""

    def accounted() -> int:
        done = plant.qgate("log", "--plant", FILE, "--format", "jsonl")
        counts = re.findall(r"refused ([\d,]+) writes? more", done.stderr)
        return len(done.stdout.splitlines()) + sum(int(it.replace(",", "")) for it in counts)

    for node in set(plant.nodes) - set(plant.processes):
        plant.start(node)
    plant.await_health()
    is_whole = within(10, lambda: accounted() == sent)
    verdict(not is_whole, f"{accounted()} of {sent} refused writes are logged or counted")
