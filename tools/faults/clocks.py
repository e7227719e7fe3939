"""Nodes whose wall clocks are wrong, and what readers then say of a time."""

import struct
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from .answers import now, state
from .case import folder, require, shell, within
from .modbus import write
from .plant import FILE, Plant

SHIM = Path(__file__).parents[2] / "crates/testing/plant/src/faults/clock_shim.c"
CHANGE = struct.Struct("4q")


class Clock:
    """The wall clock of whatever is started `under` it, which is so many seconds ahead."""

    def __init__(self, seconds: float = 0) -> None:
        place = folder()
        shell(f"cc -shared -fPIC -O1 -o {place}/shim.so {SHIM} -ldl")
        self.file, self.changes = place / "changes", [CHANGE.pack(0, int(seconds * 1e9), 0, 0)]
        self.file.write_bytes((struct.pack("q", 1) + self.changes[0]).ljust(4096, b"\0"))
        self.under = ["env", f"LD_PRELOAD={place}/shim.so", f"PLANT_CLOCK={self.file}"]

    def set(self, seconds: float) -> None:
        self.changes.append(CHANGE.pack(time.time_ns(), int(seconds * 1e9), 0, 0))
        with open(self.file, "r+b", buffering=0) as file:
            file.seek(8)
            file.write(b"".join(self.changes))
            file.seek(0)
            file.write(struct.pack("q", len(self.changes)))


def seconds(line: Any) -> float:
    """The time of a line of the log."""
    return datetime.fromisoformat(line["time"]).timestamp()


def start_with_wrong_c(plant: Plant, clock: Clock) -> None:
    """Nodes a and b are right, and c joins them while they run."""
    plant.start_all()
    plant.stop("c")
    plant.start("c", under=clock.under)
    require(plant.takes(write(0, 9), "c"), "c did not start")


def hold(plant: Plant, value: int, node: str) -> str:
    """Gives register 0 this value for four seconds, and returns the time in the middle."""
    require(plant.takes(write(value), node), "a write was not confirmed")
    time.sleep(2)
    middle = now()
    time.sleep(2)
    return middle


def value_at(plant: Plant, at: str) -> int | None:
    """The value of register 0 at that time, if `state` is certain of one."""
    values = [it["value"] for it in state(plant, "--at", at) if it.get("address") == 0]
    return values[0] if values else None


def status_says(plant: Plant, words: str) -> bool:
    return within(10, lambda: words in plant.qgate("status", FILE).stdout)
