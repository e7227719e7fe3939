"""The command line. README.md shows a whole run."""

import argparse
import gzip
import subprocess
import sys
import time
from pathlib import Path

from .checks import CHECKS, TIMED
from .controllers import Controllers
from .keeper import Keeper
from .layout import NODE_NAMES, plant_text, read_plant, read_schedule
from .report import Run, report
from .stations import Floor

# Seconds of load before a schedule's time 0, and of quiet after the load.
WARM_UP, SETTLE = 2, 4
# Seconds of load after the last fault has ended.
TAIL = 4


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="blackbox", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    plant = commands.add_parser("plant", help="print a plant file")
    plant.add_argument("--nodes", nargs=3, required=True, metavar="HOST")
    plant.add_argument("--cells", nargs="+", required=True, metavar="HOST")
    plant.add_argument("--first-port", type=int, default=7400)
    node = commands.add_parser("node", help="run a node, and its faults")
    stations = commands.add_parser("stations", help="run a cell's stations")
    controllers = commands.add_parser("controllers", help="run a cell's controllers")
    check = commands.add_parser("check", help="check the record of a run")
    run = commands.add_parser("run", help="do all of that on this machine")
    for command in (node, stations, controllers, check):
        command.add_argument("plant", type=Path)
    for command in (node, stations, controllers, check, run):
        command.add_argument("--out", type=Path, required=True, help="the record's folder")
    for command in (node, stations, controllers):
        command.add_argument("--start", type=float, required=True, help="Unix time")
        command.add_argument("--seconds", type=float, required=True)
    for command in (stations, controllers):
        command.add_argument("--cell", required=True)
    for command in (node, check, run):
        command.add_argument("--qgate", type=Path, required=True)
        command.add_argument("--schedule", type=Path, required=True)
    for command in (check, run):
        skip = command.add_mutually_exclusive_group()
        names, timed = ([each.__name__ for each in checks] for checks in (CHECKS, TIMED))
        skip.add_argument("--skip", nargs="+", choices=names, default=[], metavar="CHECK")
        skip.add_argument(
            "--safety-only",
            dest="skip",
            action="store_const",
            const=timed,
            help="for a busy machine",
        )
    for command in (plant, run):
        command.add_argument("--deadline-ms", type=int, default=50)
    node.add_argument("--node", required=True)
    node.add_argument("--data", type=Path, required=True)
    node.add_argument("--memo", type=Path, required=True, help="a folder for the boot memo")
    stations.add_argument("--rate", type=float, default=400, help="pipelined writes a second")
    return parser.parse_args()


def run_here(qgate: Path, schedule: Path, out: Path, deadline_ms: int, skip: list[str]) -> bool:
    """Runs three nodes and three cells on loopback, and returns whether every promise held."""
    out.mkdir(parents=True, exist_ok=True)
    plant, faults = out / "plant.toml", read_schedule(schedule)
    nodes, cells = ([f"127.0.{subnet}.{host}" for host in (1, 2, 3)] for subnet in (1, 2))
    plant.write_text(plant_text(nodes, cells, 7400, deadline_ms))
    subprocess.run([qgate, "init", plant], check=True, stdout=subprocess.DEVNULL)
    seconds = max(fault.at + fault.seconds for fault in faults) + TAIL
    shared = [plant, f"--out={out}", f"--start={time.time() + 2 + WARM_UP}", f"--seconds={seconds}"]
    parts = [[role, f"--cell=c{n}"] for role in ("stations", "controllers") for n in range(3)]
    for name in NODE_NAMES:
        folders = [f"--data={out}/live-{name}", f"--memo={out}/memo-{name}"]
        parts.append(
            ["node", f"--node={name}", f"--qgate={qgate}", f"--schedule={schedule}", *folders]
        )
    program = [sys.executable, "-m", __package__]
    running = [subprocess.Popen([*program, *part, *map(str, shared)]) for part in parts]
    codes = [process.wait() for process in running]
    return not any(codes) and report(Run(plant, faults, out, qgate, skip))


def main() -> int:
    args = parse()
    if args.command == "run":
        held = run_here(args.qgate, args.schedule, args.out, args.deadline_ms, args.skip)
        return 0 if held else 1
    if args.command == "plant":
        print(plant_text(args.nodes, args.cells, args.first_port, args.deadline_ms))
        return 0
    if args.command == "check":
        run = Run(args.plant, read_schedule(args.schedule), args.out, args.qgate, args.skip)
        return 0 if report(run) else 1
    end = args.start + args.seconds
    if args.command == "node":
        keeper = Keeper(args.qgate, args.plant, args.node, args.data, args.memo, args.out)
        keeper.run(read_schedule(args.schedule), args.start, end + SETTLE)
        return 0
    plant = read_plant(args.plant)
    with gzip.open(args.out / f"{args.cell}.{args.command}.gz", "wt", compresslevel=3) as record:
        print(args.start, file=record)
        if args.command == "stations":
            floor = Floor(plant, args.cell, args.rate, record)
            floor.run(args.start - WARM_UP, end)
        else:
            # They outlast the nodes' last `status`, which would otherwise find them down.
            Controllers(plant.cells[args.cell], record).run(end + 2 * SETTLE)
    return 0


if __name__ == "__main__":
    sys.exit(main())
