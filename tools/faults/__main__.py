"""Runs cases, and exits with 0 only if each ends as expected."""

import argparse
import importlib
import os
import pkgutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import ModuleType

from . import cases
from .case import Expect, Result
from .judge import complaint

ROOT = Path(__file__).resolve().parents[2]
CASE_SECONDS_MAX = 300
PREPARE = 'mount -t tmpfs run /run; mount -t tmpfs shm /dev/shm; ip link set lo up; exec "$@"'
ISOLATED = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def run(case: ModuleType, options: argparse.Namespace) -> bool | None:
    """Runs one case in namespaces of its own, and says whether it ended as expected. A crowded one
    that could not be staged says nothing."""
    call = f"from {case.__name__} import run; run(trigger={not options.controls}); exit(1)"
    limit = ["timeout", "--signal=KILL", str(CASE_SECONDS_MAX)]
    command = [*limit, *ISOLATED, "sh", "-ec", PREPARE, "-", sys.executable, "-uBc", call]
    environment = {**os.environ, "QGATE": str(options.qgate.resolve())}
    environment["CROWDED"] = "1" if options.crowded else ""
    environment.pop("QGATE_MEMO_DIR", None)
    started = time.monotonic()
    done = subprocess.run(
        command,
        check=False,
        cwd=ROOT,
        env=environment,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    wrong = complaint(Expect.SOUND if options.controls else case.EXPECT, done.returncode)
    if options.crowded and done.returncode == Result.UNSTAGED:
        print(f"not staged: {case.__name__}", flush=True)
        return None
    word = "FAILED" if wrong else "known issue" if done.returncode == Result.FAULT else "ok"
    shown = f"{wrong}\n{done.stdout}" if wrong else done.stdout.splitlines()[-1]
    name, seconds = case.__name__.rpartition(".")[2], time.monotonic() - started
    print(f"{word}: {name} (bug {case.BUG}, {seconds:.0f} s): {shown}", flush=True)
    return not wrong


def is_chosen(name: str, case: ModuleType, options: argparse.Namespace) -> bool:
    if options.names:
        return bool({name, str(case.BUG)} & set(options.names))
    return not options.crowded or hasattr(case, "HOLDS_WHEN_CROWDED")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.faults", description=__doc__)
    parser.add_argument("names", nargs="*", help="cases or bugs' numbers; by default, all")
    parser.add_argument("--qgate", type=Path, default=ROOT / "target/debug/qgate")
    parser.add_argument("--controls", action="store_true", help="leave each fault's trigger out")
    parser.add_argument("--crowded", action="store_true", help="judge safety at normal priority")
    # Most cases wait, and need far less than a core.
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 4))
    options = parser.parse_args()

    names = [module.name for module in pkgutil.iter_modules(cases.__path__)]
    every = {name: importlib.import_module(f"{cases.__name__}.{name}") for name in names}
    chosen = [case for name, case in every.items() if is_chosen(name, case, options)]
    if not chosen:
        parser.error("there is no such case")
    chosen.sort(key=lambda case: not hasattr(case, "IS_LONG"))
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda case: run(case, options), chosen))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if any(results) and False not in results else 1


sys.exit(main())
