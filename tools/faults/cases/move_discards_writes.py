"""A station keeps writing to a node's own address while `qgate move` takes the cell off that node.
The node is draining a slow write. Each write that the node reads must be logged or counted,
and those writes must not keep it from leaving."""

import contextlib
import re
import threading
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, verdict
from ..modbus import Device, usual_answer, write
from ..plant import CELL, DEVICE, FILE, PORT, Plant, cell, controller

BUG = 2020
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    slow, quick = Device(DEVICE), Device(("127.0.0.11", 5020))

    def answer(request: Frame) -> bytes | None:
        time.sleep(0.7 if request.pdu[0] == 6 else 0)
        return usual_answer(request)

    slow.answer = answer
    controllers = controller() + controller("pump", ("127.0.0.11", 5020), PORT + 1)
    plant = Plant(cell(nodes="abc", controllers=controllers), nodes="abcd").start_all()
    oven, pump = plant.station("c"), plant.station("c", PORT + 1)
    sent: list[float] = []
    closed: list[float] = []
    stop = threading.Event()

    def keep_oven_busy() -> None:
        while not stop.is_set() and oven.ask(write(1), 3):
            pass

    def drain() -> None:
        with contextlib.suppress(OSError):
            while pump.sock.recv(4096):
                pass
        closed.append(time.time())

    def run_pump() -> None:
        with contextlib.suppress(OSError):
            while not stop.is_set() and not closed:
                pump.send(write(len(sent) + 1))
                sent.append(time.time())
                time.sleep(0.02)

    for work in (keep_oven_busy, drain, run_pump):
        background(work)
    time.sleep(1)
    if trigger:
        require(plant.edit('["a", "b", "c"]', '["a", "b", "d"]'), "the move was refused")
        plant.qgate("apply", FILE, "--reason", "move")
        plant.succeed("move", FILE, "--cell", CELL)
        plant.qgate("apply", FILE, "--reason", "moved")
    time.sleep(1)
    stop.set()
    time.sleep(8)
    done = plant.qgate("log", "--plant", FILE, "--format", "jsonl")
    logged = sum('"pump"' in line for line in done.stdout.splitlines())
    counts = re.findall(r"refused ([\d,]+) writes? more", done.stderr)
    counted = sum(int(it.replace(",", "")) for it in counts)
    end = closed[0] if closed else time.time()
    # Only those sent at least 100 ms before the node closed the connection.
    owed = sum(at < end - 0.1 for at in sent)
    is_cut_short = "without a full handover" in (plant.folder / "c.log").read_text()
    verdict(
        logged + counted < owed or is_cut_short,
        f"sent {len(sent)}, {owed} well before the close; {len(quick.values())} ran; "
        f"{logged} logged, {counted} counted; the handover was cut short: {is_cut_short}",
    )
