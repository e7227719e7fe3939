"""The plant file and the fault schedule, as every part of the test reads them."""

import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

NODE_NAMES = ("a", "b", "c")
# It takes longer than the deadline for each write, so that one behind is dropped.
SLOW = "lift"
CONTROLLERS = ("oven", "mixer", "pump", "press", "dryer", "valve", "fan", "belt", SLOW)
# Stations that wait for each answer use the first three, so an exception names one request.
SETTINGS = {
    "press": "max_in_flight = 4\n",
    "fan": 'on_drop = "exception"\n',
    "belt": 'on_drop = "exception"\nmax_in_flight = 4\n',
    SLOW: 'on_drop = "exception"\n',
}

# The numbers of a station that may write only these registers, and of one that no rule lists.
LIMITED, UNLISTED = 190, 191
ALLOWED = range(LIMITED << 8, (LIMITED << 8) + 128)

Address = tuple[str, int]


@dataclass(frozen=True)
class Controller:
    name: str
    address: Address
    port: int
    on_drop: str = "silence"
    floating: str = ""


@dataclass(frozen=True)
class Plant:
    hosts: dict[str, str]
    cells: dict[str, list[Controller]]
    deadline: float
    transit_max: float
    with_source_address: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Fault:
    """One line of a schedule: seconds from the start, kind, nodes, and seconds that it lasts.

    A release names a cell in place of nodes.
    """

    at: float
    kind: str
    nodes: tuple[str, ...]
    seconds: float


def read_plant(path: Path) -> Plant:
    file = tomllib.loads(path.read_text())
    cells: dict[str, list[Controller]] = {}
    for cell in file["cell"]:
        for entry in cell["controller"]:
            host, port = entry["address"].rsplit(":", 1)
            settings = entry.get("on_drop", "silence"), entry.get("floating_address", "")
            controller = Controller(entry["name"], (host, int(port)), entry["port"], *settings)
            cells.setdefault(cell["name"], []).append(controller)
    hosts = {node["name"]: node["host"] for node in file["node"]}
    deadline, transit_max = file.get("deadline_ms", 50), file.get("transit_max_ms", 1000)
    sourced = frozenset(cell["name"] for cell in file["cell"] if "source_address" in cell)
    return Plant(hosts, cells, deadline / 1000, transit_max / 1000, sourced)


def read_schedule(path: Path) -> list[Fault]:
    rows = (line.partition("#")[0].split() for line in path.read_text().splitlines())
    return [Fault(float(r[0]), r[1], tuple(r[2].split(",")), float(r[3])) for r in rows if r]


def plant_text(
    node_hosts: list[str],
    cell_hosts: list[str],
    first_port: int,
    deadline_ms: int,
    free_hosts: Iterator[str] | None = None,
) -> str:
    """A plant with one cell for each of `cell_hosts`.

    With `free_hosts`, every other cell has a source address, and each has a floating address.
    """
    ports = iter(range(first_port, 65536))
    text = f"deadline_ms = {deadline_ms}\n\n"
    for name, host in zip(NODE_NAMES, node_hosts, strict=True):
        text += f'[[node]]\nname = "{name}"\nhost = "{host}"\n'
        text += f'bind = "{host}"\n' if host.startswith("127.") else ""
        text += f"peer_port = {next(ports)}\nadmin_port = {next(ports)}\n\n"
    for number, host in enumerate(cell_hosts):
        order = [NODE_NAMES[(number + step) % 3] for step in range(3)]
        text += f'[[cell]]\nname = "c{number}"\nnodes = {order}\n'
        text += f'source_address = "{next(free_hosts)}"\n' if free_hosts and number % 2 == 0 else ""
        text += "\n"
        for name in CONTROLLERS:
            text += f'[[cell.controller]]\nname = "{name}"\naddress = "{host}:{next(ports)}"\n'
            text += f"port = {next(ports)}\n"
            if free_hosts and name == "valve":
                text += f'floating_address = "{next(free_hosts)}"\n'
            text += SETTINGS.get(name, "") + "\n"
    return text


def rules_text(trusted: list[str], limited: str, cells: int) -> str:
    rules = [f"c{n}/oven holding {ALLOWED[0]}-{ALLOWED[-1]}" for n in range(cells)]
    return (
        f'[[station]]\nname = "trusted"\nhosts = {trusted}\nwrite = ["*/*"]\n\n'
        f'[[station]]\nname = "limited"\nhosts = ["{limited}"]\nwrite = {rules}\n'
    )
