"""Runs one node, does to it what the schedule says, and notes what its log shows meanwhile."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import cycle
from pathlib import Path

from .layout import NODE_NAMES, Fault, read_plant

STOPS = ("kill", "restart", "reboot", "wipe", "save", "rollback", "rollback-reboot")
# On a stalled machine a survivor can take the other for lost too, and the command says to try again.
DECLARE_WITHIN = 3


def sleep_until(when: float) -> None:
    time.sleep(max(when - time.time(), 0))


def copy_durably(source: str, target: str) -> None:
    """A later power cut would otherwise empty the copy."""
    with open(shutil.copy2(source, target), "rb") as file:
        os.fsync(file.fileno())


@dataclass
class Events:
    out: Path
    author: str

    def note(self, event: str, **fields: object) -> None:
        line = {"time": time.time(), "node": self.author, "event": event, **fields}
        with open(self.out / f"{self.author}.events", "a") as events:
            events.write(json.dumps(line) + "\n")

    @contextmanager
    def span(self, kind: str, nodes: tuple[str, ...]) -> Iterator[None]:
        """Notes a time in which a fault was certainly in force."""
        began = time.time()
        yield
        self.note("span", began=began, kind=kind, nodes=nodes)

    def ask(self, *line: str | Path, cell: str | None = None, event: str = "") -> bool:
        began, where = time.time(), ["--cell", cell] if cell else []
        done = subprocess.run([*line, *where], capture_output=True, text=True, check=False)
        result = {"code": done.returncode, "out": done.stdout, "error": done.stderr}
        self.note(event or str(line[1]), began=began, cell=cell, **result)
        return done.returncode == 0


def operate(qgate: Path, plant: Path, schedule: list[Fault], start: float, out: Path) -> None:
    """Releases cells and guards them again. A schedule has one release at a time."""
    events = Events(out, "operator")
    for fault in (each for each in schedule if each.kind == "release"):
        sleep_until(start + fault.at)
        events.ask(qgate, "release", plant, cell=fault.nodes[0])
        sleep_until(start + fault.at + fault.seconds)
        events.ask(qgate, "release", plant, "--undo", cell=fault.nodes[0], event="undo")


@dataclass
class Keeper:
    qgate: Path
    plant: Path
    node: str
    data: Path
    memo: Path
    out: Path
    # Each start takes the next number of event loops.
    loops: list[int]
    process: subprocess.Popen[bytes] = field(init=False)
    # Held while the data folder is read or replaced.
    folder: threading.Lock = field(default_factory=threading.Lock)

    def run(self, schedule: list[Fault], start: float, until: float) -> None:
        """Skips the faults that are past, so that it can be started again after a power cut."""
        ahead = [fault for fault in schedule if start + fault.at > time.time()]
        self.launch()
        watcher = threading.Thread(target=self.watch, args=(start, until), daemon=True)
        watcher.start()
        try:
            for fault in ahead:
                survivors = [name for name in NODE_NAMES if name not in fault.nodes]
                if fault.kind == "declare-lost" and self.node == survivors[0]:
                    sleep_until(start + fault.at)
                    self.declare_lost(fault.nodes[0], start + fault.at + DECLARE_WITHIN)
                elif self.node in fault.nodes and fault.kind in ("pause", "starve", *STOPS):
                    sleep_until(start + fault.at)
                    self.inflict(fault, start + fault.at + fault.seconds)
            watcher.join()
            self.ask("status", self.plant, "--json")
            # The other nodes ask too, and need this one until they have.
            time.sleep(2)
        finally:
            self.stop(signal.SIGKILL)
        shutil.make_archive(str(self.out / f"{self.node}.data"), "gztar", self.data)

    def note(self, event: str, **fields: object) -> None:
        Events(self.out, self.node).note(event, **fields)

    def launch(self) -> None:
        self.memo.mkdir(parents=True, exist_ok=True)
        self.note("up")
        loops = [f"--loops={count}" for count in self.loops[:1]]
        self.loops = self.loops[1:] + self.loops[:1]
        where = ["--node", self.node, "--data", str(self.data)]
        with open(self.out / f"{self.node}.log", "a") as log:
            self.process = subprocess.Popen(
                [self.qgate, "run", self.plant, *where, *loops],
                env={**os.environ, "QGATE_MEMO_DIR": str(self.memo)},
                stdout=log,
                stderr=log,
            )

    def stop(self, how: signal.Signals) -> None:
        if self.process.poll() is not None:
            self.note("died", code=self.process.returncode)
        self.process.send_signal(how)
        self.process.wait()

    def declare_lost(self, node: str, until: float) -> None:
        # Nothing vouches for a rebooted survivor. The checks still allow no loss.
        order = self.plant, "--node", node, "--accept-loss"
        while not self.ask("declare-lost", *order) and time.time() < until:
            time.sleep(0.1)

    def pause(self, until: float) -> None:
        began = time.time()
        self.process.send_signal(signal.SIGSTOP)
        # One thread gets the signal, and the others run on until it has had a core.
        self.has_changed(os.WSTOPPED | os.WEXITED)
        self.note("down", kind="pause", began=began)
        sleep_until(until)
        self.note("up")
        if self.has_changed(os.WCONTINUED | os.WNOHANG):
            self.note("woken", by="a SIGCONT from outside this run, which is void")
        self.process.send_signal(signal.SIGCONT)

    def has_changed(self, how: int) -> bool:
        """Asks `waitid` about the node, and leaves the reaping to `Popen`."""
        is_reaped = self.process.returncode is not None
        return not is_reaped and bool(os.waitid(os.P_PID, self.process.pid, how | os.WNOWAIT))

    def inflict(self, fault: Fault, until: float) -> None:
        if fault.kind == "starve":
            while time.time() < until:
                self.process.send_signal(signal.SIGSTOP)
                time.sleep(0.008)
                self.process.send_signal(signal.SIGCONT)
                time.sleep(0.0003)
            return
        if fault.kind == "pause":
            self.pause(until)
            return
        began = time.time()
        self.stop(signal.SIGTERM if fault.kind == "restart" else signal.SIGKILL)
        self.note("down", kind=fault.kind, began=began)
        saved = self.data.with_suffix(".saved")
        with self.folder:
            if fault.kind in ("reboot", "wipe", "rollback-reboot"):
                shutil.rmtree(self.memo)
            if fault.kind in ("wipe", "rollback", "rollback-reboot"):
                shutil.rmtree(self.data)
            if fault.kind == "save":
                shutil.copytree(self.data, saved)
            if fault.kind.startswith("rollback"):
                shutil.copytree(saved, self.data, copy_function=copy_durably)
        sleep_until(until)
        self.launch()

    def ask(self, command: str, *arguments: str | Path, cell: str | None = None) -> bool:
        return Events(self.out, self.node).ask(self.qgate, command, *arguments, cell=cell)

    def watch(self, start: float, until: float) -> None:
        """Notes the newest record that the node calls committed, which must never go away."""
        cells = cycle(read_plant(self.plant).cells)
        sleep_until(start)
        while time.time() < until:
            with self.folder:
                self.ask("log", self.data, "--format", "raw", "--last", "1", cell=next(cells))
            time.sleep(0.5)
