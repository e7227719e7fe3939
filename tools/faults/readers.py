"""Readers of the audit trail, whose answers are compared with what a controller has received."""

import json
import os
import re
import subprocess
import time
from collections import Counter
from datetime import UTC, datetime
from typing import Any

from .case import within
from .modbus import Device
from .plant import CELL, FILE, PATIENCE, Plant


def writes_in(text: str) -> list[Any]:
    lines = map(json.loads, text.splitlines())
    return [line for line in lines if "values" in line]


def admits_a_gap(diagnostics: str) -> bool:
    """A break only says that no two nodes ran, and excuses no write that the chain has."""
    return any("no two nodes ran" not in line for line in diagnostics.splitlines())


def values_in(text: str) -> set[int]:
    return {line["values"][0] for line in writes_in(text)}


class Readers:
    """Each write must have a value of its own. One that has arrived was committed before that."""

    def __init__(self, plant: Plant, device: Device) -> None:
        self.plant, self.device = plant, device
        self.findings: list[str] = []
        # How many answers of each kind claimed to be whole.
        self.whole: Counter[str] = Counter()
        feed = [os.environ["QGATE"], "feed", FILE, "--state", "state", "--to", "feed"]
        subprocess.Popen(feed, cwd=plant.folder, stderr=subprocess.DEVNULL)

    def compare(self, kind: str, received: set[int], shown: set[int]) -> None:
        self.whole[kind] += 1
        if received - shown:
            self.findings.append(f"some {kind} lacks writes, and says nothing")

    def search(self) -> None:
        received = set(self.device.values())
        done = self.plant.qgate("log", "--plant", FILE, "--format", "jsonl")
        if done.returncode == 0 and not admits_a_gap(done.stderr):
            self.compare("search", received, values_in(done.stdout))
        lines = writes_in(done.stdout)
        if any(it["outcome"] == "dropped" and it["values"][0] in received for it in lines):
            self.findings.append("a search calls a write dropped that has arrived")

    def export(self) -> None:
        received = set(self.device.values())
        end = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        done = self.plant.qgate("export", FILE, "--cell", CELL, "--to", end)
        if done.returncode:
            return
        (self.plant.folder / "export").write_text(done.stdout)
        unsealed = ["--records-only"] * ("NO SEAL" in done.stderr)
        if self.plant.qgate("export", "--check", "export", *unsealed).returncode:
            self.findings.append("an export fails its own check")
        elif not admits_a_gap("\n".join(re.findall(".*(?:note:|Left out).*", done.stderr))):
            shown = self.plant.qgate("log", "export", "--format", "jsonl").stdout
            self.compare("export", received, values_in(shown))

    def witness(self) -> None:
        done = self.plant.qgate("witness", FILE, "heads", "--once")
        self.whole["witness's round"] += done.returncode == 0
        if done.returncode == 1:
            self.findings.append(f"the witness raised a false alarm: {done.stderr}")

    def finish_feed(self) -> None:
        """Call it once the stations have stopped and the cell is healthy."""

        def fed() -> str:
            text = (self.plant.folder / "feed").read_text()
            return text[: text.rfind("\n") + 1]

        received = set(self.device.values())
        within(PATIENCE, lambda: received <= values_in(fed()), 1)
        self.compare("feed", received, values_in(fed()))
        firsts = Counter(line["hash"] for line in writes_in(fed()) if not line["repeat"])
        if max(firsts.values()) > 1:
            self.findings.append("the feed repeats a write without a mark")
        if any(json.loads(line)["kind"] == "gap" for line in fed().splitlines()):
            self.findings.append("the feed reports a gap in a whole chain")

    def keep_reading(self, kind: str) -> None:
        while self.plant.processes:
            getattr(self, kind)()
            time.sleep(0.2)
