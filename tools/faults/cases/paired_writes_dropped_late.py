"""A controller's deadline is far below the plant's. An idle node gets two writes in one packet.

The right result is that neither is refused as late before its deadline has come.
"""

import random
import time
from contextlib import suppress

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, receive, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 121
EXPECT = Expect.SOUND
PAIRS = 60


def run(trigger: bool) -> None:
    Device(DEVICE)
    quick = controller(settings='deadline_ms = 15\non_drop = "exception"')
    plant = Plant(cell(controllers=quick), f"deadline_ms = {1000 if trigger else 50}").start_all()
    station, early, served = plant.station(plant.leader()), 0, 0
    for pair in range(PAIRS):
        time.sleep(random.uniform(0.05, 0.1))
        sent = time.monotonic()
        # A drop is silent, but the poll behind the pair waits until both writes have ended.
        frames = [
            Frame(3 * pair + n, 1, pdu) for n, pdu in enumerate([write(1), write(2), read()], 1)
        ]
        station.sock.sendall(b"".join(frame.encode() for frame in frames))
        station.sock.settimeout(2)
        functions: list[int] = []
        with suppress(TimeoutError):
            while read()[0] not in functions:
                functions.append(receive(station.sock).pdu[0])
        is_refused = functions.count(write(1)[0]) < 2
        served += not is_refused
        # A busy machine's drops take most of the deadline.
        early += is_refused and time.monotonic() < sent + 0.005
    require(served + early > PAIRS / 2, "most pairs went unanswered")
    verdict(early > PAIRS / 10, f"{early} of {PAIRS} pairs were refused within 5 ms")
