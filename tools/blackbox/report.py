"""Checks and scores every cell of a run."""

import shutil
import subprocess
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from . import resends, score, service
from .checks import CHECKS
from .layout import Fault, read_plant
from .record import load
from .trace import Trace

SHOWN_FINDINGS = 5


@dataclass(frozen=True)
class Run:
    plant_file: Path
    schedule: list[Fault]
    out: Path
    qgate: Path
    round_trip: float


def report(run: Run) -> bool:
    """Prints the report, and returns whether every promise held."""
    plant, out = read_plant(run.plant_file), run.out
    for node in plant.hosts:
        shutil.unpack_archive(out / f"{node}.data.tar.gz", out / node)
    line = [str(run.qgate), "verify", str(run.plant_file), *(str(out / n) for n in plant.hosts)]
    witnesses = [["--witness", str(out / f"{node}.witness")] for node in plant.hosts]
    runs = [
        subprocess.run(line + each, capture_output=True, text=True, check=False)
        for each in ([], *witnesses)
    ]
    verify = max((done.returncode, done.stdout + done.stderr) for done in runs)
    with ProcessPoolExecutor(len(plant.cells)) as pool:
        cells = list(pool.map(partial(examine, run, verify), plant.cells))
    print(score.HEADING)
    for rows in zip(*(scores for scores, _ in cells), strict=True):
        print(*rows, sep="\n")
    findings = [finding for _, each in cells for finding in each]
    print(*findings or [f"All {len(CHECKS)} checks passed in every cell."], sep="\n")
    return not findings


def examine(run: Run, verify: tuple[int, str], cell: str) -> tuple[list[str], list[str]]:
    record = load(read_plant(run.plant_file), cell, run.schedule, run.out, run.qgate)
    record.verify, record.round_trip = verify, run.round_trip
    trace = Trace(record)
    findings = []
    for check in CHECKS:
        if evidence := list(check(trace)):
            findings.append(f"FAILED in {cell}: {check.__name__}, {len(evidence)} times")
            findings += [f"    {each}" for each in evidence[:SHOWN_FINDINGS]]
    returns = [round(seconds, 2) for _, seconds in service.lead_returns(trace)]
    outage = max((seconds for _, seconds in service.outages(trace)), default=0)
    totals = (
        f"{score.totals(trace)}; the lead came back after {returns} s; "
        f"the other stations' longest outage was {outage * 1e3:.0f} ms; "
        f"{sum(1 for _ in resends.to_a_restarted_leader(trace))} resends met a restarted leader, "
        f"and {sum(1 for _ in resends.owed_the_first_answer(trace))} were owed the first answer"
    )
    return [*score.rows(trace), totals], findings
