"""Scan-bound controllers and their screens, through qgate and over direct connections."""

import math

from .runner import Run, Runner
from .table import Row, Target

SCANS_MS = [10, 20, 50, 100]
SCREENS = [3, 8]
#: Each of 8 controllers gets a write about three times a second, at a changing point of its scan.
LOAD = "--cells 8 --controllers 1 --polls 0 --writes 0 --recipe-every-ms 317 --recipe-frames 1"


def scans(runner: Runner) -> list[Row]:
    """controllers that answer once a scan and are polled by screens, beside direct connections"""
    return [
        row
        for scan_ms in SCANS_MS
        for screens in SCREENS
        for row in _rows(runner, scan_ms, screens)
    ]


def _rows(runner: Runner, scan_ms: int, screens: int) -> list[Row]:
    load = f"{LOAD} --scan-ms {scan_ms} --screens {screens}"
    # One connection for each screen, as they have directly, and one for the writes.
    several = f"--max-connections {screens + 1}"
    direct = runner.run("scans", "direct", load)
    different = runner.run("scans-different", "qgate", f"{load} {several} --blocks different")
    same = runner.run("scans-same", "qgate", f"{load} {several} --blocks same")
    alone = runner.run("scans-one-connection", "qgate", f"{load} --blocks same")

    def polls(run: Run) -> float:
        return run["screen_polls_per_second"] / direct["screen_polls_per_second"]

    def served(run: Run) -> float:
        return run["requests_served_per_second"] / direct["requests_served_per_second"]

    most_polls = Target(0.8, at_least=True)
    figures = {
        "% of writes lost": (max(different.lost_percent, same.lost_percent), Target(0.1)),
        "slowest write, ms over direct": (
            max(_slowest_ms(different), _slowest_ms(same)) - _slowest_ms(direct),
            Target(scan_ms + 5),
        ),
        "different blocks, polls/direct": (polls(different), most_polls),
        "same blocks, polls/direct": (polls(same), most_polls),
        "same blocks, served/direct": (served(same), Target(0.5)),
        "one connection, polls/direct": (polls(alone), None),
        "one connection, served/direct": (served(alone), None),
        "one connection, % of writes lost": (alone.lost_percent, None),
    }
    label = f"{scan_ms} ms scan, {screens} screens"
    return [Row(f"{label}: {name}", {"qgate": [x]}, to) for name, (x, to) in figures.items()]


def _slowest_ms(run: Run) -> float:
    """The longest time from a write's scheduled send to its answer, of those that got one."""
    return float(run.report["times"]["round_trip"]["slowest_ms"]) or math.inf
