"""Over 4,096 writes wait for a stalled controller when their leader is paused, so the next leader
logs them as in doubt. The old one wakes, and knows that it never sent them.

The right result is that the log then marks them as dropped.
"""

import json
import time
from signal import SIGCONT, SIGSTOP

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG = 92
EXPECT = Expect.SOUND
EACH = 500


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    cells = cell(controllers=controller(settings="timeout_ms = 10000"))
    plant = Plant(cells, "deadline_ms = 1500").start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    leader = plant.leader()

    def doubts() -> int:
        lines = plant.succeed("log", max(set(NODES) - {leader}), "--format", "jsonl").splitlines()
        return sum(json.loads(line).get("outcome") == "in_doubt" for line in lines)

    device.answer = lambda _: None
    stations = [plant.station(leader) for _ in range(12 if trigger else 2)]
    for number, station in enumerate(stations):
        frames = [Frame(value, 1, write(value, number)).encode() for value in range(EACH)]
        station.sock.sendall(b"".join(frames))
    time.sleep(0.7)
    plant.signal(leader, SIGSTOP)
    device.answer = usual_answer
    within(20, doubts, 1)
    time.sleep(1)
    plant.signal(leader, SIGCONT)
    within(6 if trigger else PATIENCE, lambda: doubts() <= len(device.values()), 1)
    left, sent = doubts(), len(device.values())
    verdict(left > sent, f"{left} writes stay in doubt, and the controller received {sent}")
