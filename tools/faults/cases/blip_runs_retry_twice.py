"""The controller's cable is cut for a moment just as it carries out a write, which loses the answer.
Its TCP would repeat that. The station waits, and tries again if it has no answer.

The right result is that the write runs once, as it does on a direct connection.
"""

import threading
import time

from ...blackbox.wire import Frame
from ..abandoning import Abandoning
from ..case import Expect, require, take_priority, verdict
from ..modbus import usual_answer, write
from ..network import lose

BUG = 379
EXPECT = Expect.SOUND
HOLDS_WHEN_CROWDED = True


def run(trigger: bool) -> None:
    take_priority()
    site = Abandoning("deadline_ms = 50")
    screen, is_armed = site.screen(site.plant.address("a")), threading.Event()

    def answer(request: Frame) -> bytes | None:
        if is_armed.is_set() and request.pdu == command:
            is_armed.clear()
            lose('iifname "plc-eth0"', 'oifname "plc-eth0"')
            threading.Timer(0.06, lose).start()
        return usual_answer(request)

    site.device.answer = answer
    runs = []
    for value in range(100, 103):
        for _ in range(30):
            screen.ask(write(1))
        command = write(value)
        if trigger:
            is_armed.set()
        if not screen.ask(command, wait=1.5):
            screen.ask(command, wait=1.5, transaction=screen.transaction)
        runs.append(site.device.values().count(value))
        time.sleep(1)
    require(any(runs), "no write reached the controller")
    verdict(max(runs) > 1, f"the commands ran {runs} times")
