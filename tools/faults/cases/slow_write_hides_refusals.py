"""A node without a quorum takes a write for a controller with a long deadline, and then refuses
some for a prompt one. It is killed two seconds later.

The right result is that the chain gets all the refused writes.
"""

import json
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, NODES, PORT, Plant, cell, controller

BUG = 235
EXPECT = Expect.SOUND
REFUSED = 3


def run(trigger: bool) -> None:
    meter = (DEVICE[0], DEVICE[1] + 1)
    _devices = Device(DEVICE), Device(meter)
    prompt = controller(settings='on_drop = "exception"')
    slow = controller("meter", meter, PORT + 1, "deadline_ms = 10000")
    plant = Plant(cell(controllers=prompt + slow), "deadline_ms = 200").start_all()
    waiting, station = plant.station("c", PORT + 1), plant.station("c")
    for each in (waiting, station):
        each.ask(write(2), wait=2)
    plant.kill("a")
    plant.kill("b")
    time.sleep(1)
    if trigger:
        waiting.send(write(1))
    time.sleep(0.5)
    for _ in range(REFUSED):
        require(not station.ask(write(7), wait=0.3), "a write was answered with no quorum")
    time.sleep(2)
    plant.kill("c")
    for node in NODES:
        plant.start(node)

    def logged() -> int:
        lines = plant.qgate("log", "c", "--format", "jsonl").stdout.splitlines()
        return sum(json.loads(line).get("pdu") == write(7).hex() for line in lines)

    within(20, lambda: logged() == REFUSED, 0.5)
    verdict(logged() != REFUSED, f"{logged()} of {REFUSED} refused writes are in the chain")
