"""A sensor on an RTU line answers one read and ignores all others. It loses one frame (control:
none), and is served again. Later it takes 1.3 s over one reply, which is longer than `timeout_ms`.
Each reply holds the number of the reading, and a screen that connects for each poll reads it.

The right result is that no poll gets a reading from before it was asked.
"""

import contextlib
import time

from ..case import Expect, require, verdict, within
from ..modbus import read
from ..plant import Plant, cell, controller
from ..serial_line import Gateway, framed

BUG, EXPECT = 4041, Expect.SOUND
POLL = read(40)


def run(trigger: bool) -> None:
    taken_at, mishaps, ages = list[float](), list[str](), list[float]()

    def answer(pdu: bytes) -> bytes | None:
        if pdu != POLL or (mishap := mishaps.pop() if mishaps else "") == "loss":
            return None
        taken_at.append(time.monotonic())
        reading = bytes([3, 2]) + (len(taken_at) - 1).to_bytes(2, "big")
        time.sleep(1.3 if mishap else 0.02)
        return reading

    Gateway(answer)
    plant = Plant(cell(controllers=controller(settings='protocol = "rtu-over-tcp"')), "")
    plant.start_all()

    def poll() -> bool:
        with contextlib.suppress(OSError), plant.station().sock as sock:
            sock.settimeout(0.6)
            asked_at = time.monotonic()
            sock.sendall(framed(1, POLL))
            if (reply := sock.recv(300))[1:2] == b"\3":
                ages.append(asked_at - taken_at[int.from_bytes(reply[3:5], "big")])
                return True
        return False

    def is_served() -> bool:
        return within(60, lambda: all(poll() for _ in range(10)))

    require(is_served(), "the sensor is not served")
    for mishap in ("loss", "stall")[not trigger :]:
        mishaps.append(mishap)
        poll()
        time.sleep(0.5)
        require(is_served(), f"the sensor is not served after the {mishap}")
    old = [f"{it:.2f} s" for it in ages if it > 0]
    verdict(old, f"of {len(ages)} answers, these were older than their polls: {old}")
