"""The command line. README.md shows a whole run."""

import argparse
import gzip
import os
import subprocess
import sys
import time
from pathlib import Path

from .capture import capture
from .checks import CHECKS, TIMED
from .controllers import Controllers
from .keeper import Keeper, operate
from .lab import FLOOR, NODE_HOSTS, STATION_HOSTS, Lab, cell_hosts, inside
from .layout import NODE_NAMES, plant_text, read_plant, read_schedule, rules_text
from .report import Run, report
from .stations import Floor

# Seconds of load before a schedule's time 0, and of quiet after the load.
WARM_UP, SETTLE = 2, 4
# Seconds of load after the last fault has ended.
TAIL = 4
# Set once `lab` has namespaces of its own.
IN_LAB = "BLACKBOX_IN_LAB"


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
    flood = commands.add_parser("flood", help="overload two of a cell's controllers")
    operator = commands.add_parser("operator", help="release cells")
    packets = commands.add_parser("capture", help="record this machine's packets")
    check = commands.add_parser("check", help="check the record of a run")
    run = commands.add_parser("run", help="do all of that on loopback")
    lab = commands.add_parser("lab", help="do all of that in network namespaces, as root")
    parts = (node, stations, controllers, flood, operator, packets)
    for command in (*parts, check):
        command.add_argument("plant", type=Path)
    for command in (*parts, check, run, lab):
        command.add_argument("--out", type=Path, required=True, help="the record's folder")
    for command in parts:
        command.add_argument("--start", type=float, required=True, help="Unix time")
        command.add_argument("--seconds", type=float, required=True)
    for command in (stations, controllers, flood):
        command.add_argument("--cell", required=True)
    for command in (node, operator, check, run, lab):
        command.add_argument("--qgate", type=Path, required=True)
    for command in (node, flood, operator, check, run, lab):
        command.add_argument("--schedule", type=Path, required=True)
    for command in (check, run, lab):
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
    for command in (node, run, lab):
        help = "numbers of event loops, which each start takes in turn"
        command.add_argument("--loops", type=int, nargs="+", action="extend", default=[], help=help)
    for command in (run, lab):
        command.add_argument("--cells", type=int, default=3)
    for command in (stations, flood):
        command.add_argument("--host", help="the address to send from")
    for command in (plant, run, lab):
        command.add_argument("--deadline-ms", type=int, default=50)
    node.add_argument("--node", required=True)
    node.add_argument("--data", type=Path, required=True)
    node.add_argument("--memo", type=Path, required=True, help="a folder for the boot memo")
    for command in (stations, run, lab):
        command.add_argument("--rate", type=float, default=400, help="pipelined writes a second")
    stations.add_argument("--ruled", nargs=2, default=[], metavar=("LIMITED", "UNLISTED"))
    flood.add_argument("--rate", type=float, default=8000, help="writes a second on a connection")
    packets.add_argument("--name", required=True, help="a node's name, or any other")
    return parser.parse_args()


def run_here(args: argparse.Namespace) -> bool:
    """Runs three nodes and their cells, and returns whether every promise held."""
    out: Path = args.out.resolve()
    out.mkdir(parents=True, exist_ok=True)
    plant, faults = out / "plant.toml", read_schedule(args.schedule)
    lab = Lab(out, args.cells) if args.command == "lab" else None
    if lab:
        nodes, cells, free = NODE_HOSTS, cell_hosts(args.cells), iter(cell_hosts(100, 100))
    else:
        nodes, free = [f"127.0.1.{n}" for n in (1, 2, 3)], None
        cells = [f"127.0.2.{n + 1}" for n in range(args.cells)]
    rules = rules_text(STATION_HOSTS[:2], STATION_HOSTS[2], args.cells) if lab else ""
    ruled = ["--ruled", *STATION_HOSTS[2:]] if lab else []
    plant.write_text(plant_text(nodes, cells, 7400, args.deadline_ms, free) + rules)
    subprocess.run([args.qgate, "init", plant], check=True, stdout=subprocess.DEVNULL)
    seconds = max(fault.at + fault.seconds for fault in faults) + TAIL
    start = time.time() + 2 + WARM_UP
    shared = [plant, f"--out={out}", f"--start={start}", f"--seconds={seconds}"]
    given = [f"--qgate={args.qgate}", f"--schedule={args.schedule}"]

    def command(machine: str, *part: str) -> list[str]:
        program = [sys.executable, "-m", str(__package__)]
        return [*(inside(machine) if lab else []), *program, *part, *map(str, shared)]

    parts = [command("stations", "operator", *given)]
    for cell in (f"--cell=c{n}" for n in range(args.cells)):
        parts.append(command("stations", "stations", cell, *ruled, f"--rate={args.rate}"))
        parts.append(command("controllers", "controllers", cell))
    if any(fault.kind == "flood" for fault in faults):
        host = f"--host={STATION_HOSTS[1] if lab else '127.0.3.1'}"
        parts.append(command("stations", "flood", "--cell=c0", given[1], host))
    for place, name in enumerate(NODE_NAMES):
        data = lab.disk(name) / "data" if lab else out / f"live-{name}"
        loops = [f"--loops={count}" for count in args.loops[place:] + args.loops[:place]]
        folders = [f"--data={data}", f"--memo={out}/memo-{name}"]
        keeper = command(name, "node", f"--node={name}", *given, *folders, *loops)
        if lab:
            lab.commands[name] = keeper
            lab.start(name)
        else:
            parts.append(keeper)
    if lab:
        parts += [command(name, "capture", f"--name={name}") for name in (*NODE_NAMES, *FLOOR)]
    running = [subprocess.Popen(part) for part in parts]
    codes = lab.run(faults, start) if lab else []
    codes += [process.wait() for process in running]
    return not any(codes) and report(Run(plant, faults, out, args.qgate, args.skip))


def play(args: argparse.Namespace) -> None:
    """Runs one part of a plant."""
    plant, end = read_plant(args.plant), args.start + args.seconds
    if args.command == "node":
        folders = args.data, args.memo, args.out
        keeper = Keeper(args.qgate, args.plant, args.node, *folders, args.loops)
        keeper.run(read_schedule(args.schedule), args.start, end + SETTLE)
    elif args.command == "operator":
        operate(args.qgate, args.plant, read_schedule(args.schedule), args.start, args.out)
    elif args.command == "capture":
        capture(plant, args.out / f"{args.name}.packets", end + SETTLE)
    else:
        path, controllers = args.out / f"{args.cell}.{args.command}.gz", plant.cells[args.cell]
        with gzip.open(path, "wt", compresslevel=3) as record:
            print(args.start, file=record)
            if args.command == "controllers":
                # They outlast the nodes' last `status`, which would otherwise find them down.
                Controllers(controllers, record, plant.deadline).run(end + 2 * SETTLE)
                return
            floor = Floor(plant, record, args.host)
            if args.command == "flood":
                floor.add_flood(controllers, read_schedule(args.schedule), args.start, args.rate)
            else:
                floor.add_stations(controllers, args.rate)
                floor.add_ruled(controllers[0], args.ruled)
            floor.run(args.start - WARM_UP, end)


def main() -> int:
    args = parse()
    if args.command == "lab" and not os.environ.get(IN_LAB):
        again = ["unshare", "--net", "--mount", sys.executable, "-m", str(__package__)]
        os.execvpe(again[0], again + sys.argv[1:], {**os.environ, IN_LAB: "1"})
    if args.command in ("run", "lab"):
        return 0 if run_here(args) else 1
    if args.command == "check":
        run = Run(args.plant, read_schedule(args.schedule), args.out, args.qgate, args.skip)
        return 0 if report(run) else 1
    if args.command == "plant":
        print(plant_text(args.nodes, args.cells, args.first_port, args.deadline_ms))
    else:
        play(args)
    return 0


if __name__ == "__main__":
    sys.exit(main())
