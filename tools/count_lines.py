"""Counts the lines of qgate that nearly every poll and every write runs, on all three nodes.

    RUSTFLAGS="-C instrument-coverage -C llvm-args=-runtime-counter-relocation" \\
        cargo build -p qgate --target-dir target/coverage
    .ci/isolated python3 -m tools.count_lines target/coverage/debug/qgate

It sends lone requests through the followers, and subtracts an idle run of the same length. It needs
root, and the `llvm-profdata` and `llvm-cov` of the LLVM that `rustc -vV` names.
"""

import argparse
import os
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from .faults.case import folder, require
from .faults.modbus import Device, read, write
from .faults.plant import DEVICE, NODES, Plant

REQUESTS = 3000
NEARLY_EVERY = 0.9 * REQUESTS
# Each request is alone, but they come often enough that the work of timers stays rare.
GAP = 0.004
# The lead may move to the cell's home node once that has served its probation.
SETTLING = 8


@dataclass
class Counts:
    """How often each line ran and each function was called, by its file and its first line."""

    lines: Counter[tuple[str, int]] = field(default_factory=Counter)
    functions: Counter[tuple[str, int]] = field(default_factory=Counter)


def measure(program: Path, request: Callable[[int], bytes] | None) -> Counts:
    plant, profiles = Plant(), folder()
    for node in NODES:
        # A node skips exit handlers, so `%c` has it count straight into the file.
        counting = ["env", f"LLVM_PROFILE_FILE={profiles}/{node}%c.profraw"]
        plant.start(node, under=["setpriv", "--pdeathsig", "KILL", *counting])
    plant.await_health()
    time.sleep(SETTLING)
    leader = plant.leader()
    # The lead would move to a follower that had all the requests.
    stations = [plant.station(node) for node in NODES if node != leader]
    began = time.monotonic()
    for number in range(REQUESTS):
        if request:
            require(stations[number % 2].ask(request(number)), "a request got no answer")
        time.sleep(max(0, began + (number + 1) * GAP - time.monotonic()))
    require(plant.leader() == leader, "the lead moved")
    plant.stop_all()
    merged = profiles / "all.profdata"
    subprocess.run(["llvm-profdata", "merge", "-o", merged, *profiles.iterdir()], check=True)
    export: list[str | Path] = ["llvm-cov", "export", "--format=lcov", "-instr-profile", merged]
    return parse(subprocess.check_output([*export, program], text=True))


def parse(lcov: str) -> Counts:
    counts, file, starts = Counts(), "", {}
    for row in lcov.splitlines():
        kind, _, rest = row.partition(":")
        if kind == "SF":
            file = rest.partition("/crates/")[2]
        elif file and kind in ("DA", "FN", "FNDA"):
            first, second = rest.split(",")[:2]
            if kind == "DA":
                counts.lines[file, int(first)] += int(second)
            elif kind == "FN":
                starts[second] = int(first)
            else:
                counts.functions[file, starts[second]] += int(first)
    return counts


def show(name: str, busy: Counts, idle: Counts, lists_lines: bool) -> None:
    lines = [at for at, runs in (busy.lines - idle.lines).items() if runs >= NEARLY_EVERY]
    functions = sum(calls >= NEARLY_EVERY for calls in (busy.functions - idle.functions).values())
    files, crates = Counter(file for file, _ in lines), Counter[str]()
    for file, count in files.items():
        crates[file.partition("/src/")[0]] += count
    print(f"{name}: {len(lines)} lines, {functions} functions, {len(files)} files")
    for crate, count in crates.most_common():
        print(f"  {count:5} {crate}")
        for file in sorted(it for it in files if lists_lines and it.startswith(f"{crate}/")):
            numbers = " ".join(str(number) for it, number in lines if it == file)
            print(f"    {files[file]:5} {file}: {numbers}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("program", type=Path, help="a build with coverage counters")
    parser.add_argument("--lines", action="store_true", help="list each file's lines")
    options = parser.parse_args()
    program = options.program.resolve()
    os.environ.update(QGATE=str(program), LLVM_PROFILE_FILE=os.devnull)
    Device(DEVICE)
    idle = measure(program, None)
    show("poll", measure(program, lambda _: read()), idle, options.lines)
    show("write", measure(program, write), idle, options.lines)


if __name__ == "__main__":
    main()
