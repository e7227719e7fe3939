"""A flood fills the queues of eight slow controllers with a long deadline, and their leader is
killed and started again. A prompt cell shares the nodes' one event loop.

The right result is that the prompt cell soon takes write after write again.
"""

import contextlib
import os
import time

from ...blackbox.wire import Frame
from ..case import Expect, take_priority, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, NODES, PATIENCE, PORT, Plant, cell, controller

BUG = 221
EXPECT = Expect.SOUND
SLOW = range(1, 9)
CONNECTIONS = 120
WRITES_PER_SECOND = 12_000
FLOOD_SECONDS = 6


def slow_answer(request: Frame) -> bytes | None:
    time.sleep(0.02)
    return usual_answer(request)


def flood(plant: Plant) -> None:
    stations = [
        plant.station(NODES[number // len(SLOW) % 3], PORT + SLOW[number % len(SLOW)])
        for number in range(CONNECTIONS)
    ]
    began, sent = time.monotonic(), 0
    while (elapsed := time.monotonic() - began) < FLOOD_SECONDS:
        while sent < elapsed * WRITES_PER_SECOND:
            with contextlib.suppress(OSError):
                stations[sent % CONNECTIONS].send(write(sent % 65536))
            sent += 1
        time.sleep(0.005)


def serves(plant: Plant) -> bool:
    try:
        stations = [plant.station(node) for node in NODES]
    except OSError:
        return False
    return all(station.ask(write(1), 1) for station in stations * 3)


def start() -> Plant:
    os.environ["QGATE_LOOPS"] = "1"
    # No write can meet 50 ms while each process waits that long for a core behind other work.
    take_priority()
    Device(DEVICE)
    controllers = ""
    for number in SLOW:
        address = (f"127.0.1.{number}", 5020)
        Device(address).answer = slow_answer
        controllers += controller(f"slow{number}", address, PORT + number, "deadline_ms = 5000")
    return Plant(cell() + cell("slow", controllers=controllers), "deadline_ms = 50").start_all()


def run(trigger: bool) -> None:
    plant = start()
    leader = plant.leader("slow")
    if trigger:
        flood(plant)
    plant.kill(leader)
    time.sleep(1)
    plant.start(leader)
    began = time.monotonic()
    is_back = within(PATIENCE, lambda: serves(plant))
    verdict(not is_back, f"the prompt cell's writes failed for {time.monotonic() - began:.0f} s")
