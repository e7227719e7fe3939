"""Checks and scores every cell of a run."""

import shutil
import subprocess
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from . import score, service
from .checks import CHECKS
from .layout import Fault, Plant, read_plant
from .record import load
from .trace import Trace

SHOWN_FINDINGS = 5


def report(plant_file: Path, schedule: list[Fault], out: Path, qgate: Path) -> bool:
    """Prints the report, and returns whether every promise held."""
    plant = read_plant(plant_file)
    for node in plant.hosts:
        shutil.unpack_archive(out / f"{node}.data.tar.gz", out / node)
    line = [str(qgate), "verify", str(plant_file), *(str(out / node) for node in plant.hosts)]
    witnesses = [["--witness", str(out / f"{node}.witness")] for node in plant.hosts]
    runs = [
        subprocess.run(line + each, capture_output=True, text=True, check=False)
        for each in ([], *witnesses)
    ]
    verify = max((done.returncode, done.stdout + done.stderr) for done in runs)
    with ProcessPoolExecutor(len(plant.cells)) as pool:
        cells = list(pool.map(partial(examine, plant, schedule, out, qgate, verify), plant.cells))
    print(score.HEADING)
    for rows in zip(*(scores for scores, _ in cells), strict=True):
        print(*rows, sep="\n")
    findings = [finding for _, each in cells for finding in each]
    print(*findings or [f"All {len(CHECKS)} checks passed in every cell."], sep="\n")
    return not findings


def examine(
    plant: Plant, schedule: list[Fault], out: Path, qgate: Path, verify: tuple[int, str], cell: str
) -> tuple[list[str], list[str]]:
    record = load(plant, cell, schedule, out, qgate)
    record.verify = verify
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
        f"the other stations' longest outage was {outage * 1e3:.0f} ms"
    )
    return [*score.rows(trace), totals], findings
