"""A plant of real nodes, driven through the command line alone."""

import json
import os
import subprocess
from collections.abc import Iterable
from signal import SIGHUP, SIGKILL, SIGSTOP, SIGTERM, Signals
from typing import Any

from .case import folder, on, require, within
from .modbus import Address, Station
from .network import plug

NODES = "abc"
CELL = "paint"
PORT = 6001
FILE = "plant.toml"
# Where the first controller is, on loopback and on a network.
DEVICE: Address = ("127.0.0.10", 5020)
NETWORK_DEVICE: Address = ("10.9.0.10", 502)
# The host of the stations and the operator, on a network.
FLOOR = "floor"
PATIENCE = 60


def cell(
    name: str = CELL, nodes: Iterable[str] = NODES, settings: str = "", controllers: str = ""
) -> str:
    table = f'[[cell]]\nname = "{name}"\nnodes = {json.dumps(list(nodes))}\n{settings}\n'
    return table + (controllers or controller())


def controller(
    name: str = "oven", address: Address = DEVICE, port: int = PORT, settings: str = ""
) -> str:
    place = f'address = "{address[0]}:{address[1]}"\nport = {port}'
    return f'[[cell.controller]]\nname = "{name}"\n{place}\n{settings}\n'


class Plant:
    """Nodes a, b, c and so on. They are on loopback, or each on a host of its own name."""

    def __init__(
        self,
        cells: str = "",
        settings: str = "deadline_ms = 1000",
        nodes: str = NODES,
        on_network: bool = False,
    ) -> None:
        self.folder, self.nodes, self.on_network = folder(), nodes, on_network
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.floor = FLOOR if on_network else None
        text = f"{settings}\n"
        for node in nodes:
            host = self.address(node)
            text += f'[[node]]\nname = "{node}"\nhost = "{host}"\n'
            text += "peer_port = 7400\nadmin_port = 7401\n"
            if on_network:
                plug(node, f"{host}/24")
            else:
                text += f'bind = "{host}"\n'
        if on_network:
            plug(FLOOR, "10.9.0.20/24")
        first = controller(address=NETWORK_DEVICE if on_network else DEVICE)
        self.file = self.folder / FILE
        self.file.write_text(text + (cells or cell(controllers=first)))
        self.succeed("init", FILE)

    def address(self, node: str) -> str:
        return f"{'10.9.0' if self.on_network else '127.0.0'}.{self.nodes.index(node) + 1}"

    def qgate(self, *arguments: str, timeout: float = PATIENCE) -> subprocess.CompletedProcess[str]:
        command = [*on(self.floor), os.environ["QGATE"], *arguments]
        return subprocess.run(
            command, check=False, cwd=self.folder, capture_output=True, text=True, timeout=timeout
        )

    def succeed(self, *arguments: str) -> str:
        done = self.qgate(*arguments)
        output = done.stdout + done.stderr
        require(done.returncode == 0, f"`qgate {' '.join(arguments)}` failed: {output}")
        return done.stdout

    def edit(self, old: str, new: str) -> bool:
        """Changes the plant file, and says whether `qgate init` accepts it."""
        text = self.file.read_text()
        require(old in text, f"the plant file has no {old}")
        self.file.write_text(text.replace(old, new))
        return self.qgate("init", FILE).returncode == 0

    def apply(self, reason: str) -> None:
        """Has the running nodes take the plant file, however often they are too slow for that."""
        is_taken = within(
            PATIENCE, lambda: not self.qgate("apply", FILE, "--reason", reason).returncode
        )
        require(is_taken, "the nodes took no revision")

    def start(self, node: str, data: str = "", under: Iterable[str] = ()) -> None:
        """Its data folder and its diagnostics, NODE.log, are in the plant's folder."""
        run = [os.environ["QGATE"], "run", FILE, "--node", node, "--data", data or node]
        with open(self.folder / f"{node}.log", "ab") as log:
            command = [*on(node if self.on_network else None), *under, *run]
            self.processes[node] = subprocess.Popen(command, cwd=self.folder, stderr=log)

    def start_all(self) -> "Plant":
        for node in self.nodes:
            self.start(node)
        self.await_health()
        return self

    def signal(self, node: str, number: Signals) -> None:
        """A pause has begun when this returns. Each thread takes it only when it next runs."""
        process = self.processes[node]
        process.send_signal(number)
        if number == SIGSTOP and process.returncode is None:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def stop(self, node: str, number: Signals = SIGTERM) -> None:
        self.signal(node, number)
        self.processes.pop(node).wait()

    def stop_all(self) -> None:
        for node in list(self.processes):
            self.stop(node)

    def kill(self, node: str) -> None:
        self.stop(node, SIGKILL)

    def reload(self) -> None:
        for node in self.processes:
            self.signal(node, SIGHUP)

    def status(self) -> Any:
        return json.loads(self.qgate("status", FILE, "--json").stdout)

    def is_healthy(self) -> bool:
        """Whether `status` is content, and finds each running node up."""
        done = self.qgate("status", FILE, "--json")
        if done.returncode:
            return False
        nodes = json.loads(done.stdout)["nodes"]
        return {node["name"] for node in nodes if node["state"] == "up"} >= set(self.processes)

    def await_health(self) -> None:
        require(within(PATIENCE, self.is_healthy), "the plant did not become healthy")

    def leader(self, name: str = CELL) -> str:
        def look() -> str | None:
            leaders = {cell["name"]: cell["leader"] for cell in self.status()["cells"]}
            return leaders.get(name)

        return require(within(PATIENCE, look), "the cell has no leader")

    def station(self, node: str = "a", port: int = PORT) -> Station:
        return Station((self.address(node), port), self.floor)

    def takes(
        self, pdu: bytes, node: str = "a", seconds: float = PATIENCE, port: int = PORT
    ) -> bool:
        """Whether the node confirms this write in time, on one new connection after another."""

        def attempt() -> bool:
            try:
                return self.station(node, port).ask(pdu, 2) == pdu
            except OSError:
                return False

        return within(seconds, attempt)

    def log(self, *options: str) -> list[Any]:
        """The lines of a search of the plant, which must succeed."""
        lines = self.succeed("log", "--plant", FILE, "--format", "jsonl", *options)
        return [json.loads(line) for line in lines.splitlines()]
