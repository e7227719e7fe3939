"""Runs a test command many times on a machine that is made noisy, and counts the failures.

    taskset -c 0,1 python3 tools/stress.py --rounds 20 -- cargo test -p qgate --test node

Each core that this may use gets busy loops that compete with the tests. Now and then a real-time
loop takes all those cores away, as a hypervisor does. Unlike SIGSTOP, that interrupts no system
call and wakes no node that a test has paused. It needs root.
"""

import argparse
import itertools
import multiprocessing
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path


def compete() -> None:
    while True:
        pass


def steal(core: int, start: float, longest: float, mean_gap: float) -> None:
    """Takes `core` for 10 to 100% of `longest` at a time. Every core draws the same times."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    draw, end = random.Random(start), start
    while True:
        begin = end + draw.uniform(0, 2 * mean_gap)
        end = begin + draw.uniform(longest / 10, longest)
        time.sleep(max(0, begin - time.monotonic()))
        while time.monotonic() < end:
            pass


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--hogs", type=int, default=1, help="busy loops for each core")
    parser.add_argument("--stall-ms", type=int, default=200, help="the longest stall")
    parser.add_argument("--gap-ms", type=int, default=1000, help="the mean time between stalls")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()

    # An orderly exit ends the loops too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    cores = os.sched_getaffinity(0)
    stalls = (time.monotonic(), options.stall_ms / 1000, options.gap_ms / 1000)
    noise = itertools.chain(
        (multiprocessing.Process(target=steal, args=(core, *stalls)) for core in cores),
        (multiprocessing.Process(target=compete) for _ in range(options.hogs * len(cores))),
    )
    for process in noise:
        process.daemon = True
        process.start()

    logs, failures = Path(tempfile.mkdtemp(prefix="qgate-stress-")), Counter[str]()
    environment = {"RUST_TEST_THREADS": "32", **os.environ}
    failed_rounds = 0
    for number in range(options.rounds):
        log = logs / f"{number}.log"
        with log.open("w") as out:
            code = subprocess.call(options.command, stdout=out, stderr=out, env=environment)
        failed_rounds += code != 0
        failures.update(re.findall(r"\n---- (\S+) stdout", log.read_text(errors="replace")))
    for name, count in failures.most_common():
        print(f"{count:4} {name}")
    print(f"{failed_rounds} of {options.rounds} rounds failed; their output is in {logs}")
    return int(failed_rounds > 0)


if __name__ == "__main__":
    sys.exit(main())
