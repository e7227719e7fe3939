"""A slow controller has `deadline_ms = 600`. A screen's connection to it is kept, and idle. The
leading holder is killed while the controller works on another station's write.

The right result is that the screen's connection goes on. The control has `deadline_ms = 200`.
"""

import threading
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..kept import Keeping
from ..modbus import read, usual_answer, write

BUG, EXPECT = 4020, Expect.FAULT
SETPOINT = write(777, 5)


def run(trigger: bool) -> None:
    site = Keeping("station_timeout_ms = 3000", f"deadline_ms = {600 if trigger else 200}")
    holder, screen, writer = site.leading_holder(), site.station(), site.station()
    is_killed = threading.Event()

    def answer(request: Frame) -> bytes | None:
        if request.pdu == SETPOINT:
            site.plant.kill(holder)
            is_killed.set()
        return usual_answer(request)

    site.device.answer = answer
    writer.send(SETPOINT)
    require(is_killed.wait(10), "the write didn't reach the controller")
    time.sleep(2)
    goes_on = screen.ask(read(), 3)
    verdict(not goes_on, f"the screen's connection {'went on' if goes_on else 'was reset'}")
