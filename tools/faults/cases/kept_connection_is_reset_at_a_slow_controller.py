"""A slow controller has `deadline_ms = 600`. A screen's connection to it is kept, and idle. The
leading holder is killed while the controller works on another station's write.

The right result is that the screen's connection goes on. The write can miss its moment, so the case
takes up to four tries. The control has `deadline_ms = 200`.
"""

import threading
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..kept import Keeping
from ..modbus import read, usual_answer, write

BUG, EXPECT = 4020, Expect.FAULT


def is_reset(site: Keeping, setpoint: bytes) -> bool | None:
    """Whether the screen's connection is, or None if the write didn't reach the controller."""
    screen, writer, holder = site.station(), site.station(), site.leading_holder()
    is_killed = threading.Event()

    def answer(request: Frame) -> bytes | None:
        if request.pdu == setpoint:
            site.plant.kill(holder)
            is_killed.set()
        return usual_answer(request)

    site.device.answer = answer
    writer.ask(setpoint, 2)
    if not is_killed.wait(5):
        return None
    time.sleep(2)
    goes_on = screen.ask(read(), 3)
    site.plant.start(holder)
    return not goes_on


def run(trigger: bool) -> None:
    site = Keeping("station_timeout_ms = 3000", f"deadline_ms = {600 if trigger else 200}")
    results = []
    for value in range(4 if trigger else 1):
        results.append(is_reset(site, write(value, 5)))
        if results[-1]:
            verdict(True, f"in try {value + 1} the screen's connection was reset")
    require(False in results, "no write reached the controller")
    verdict(False, "the screen's connection went on")
