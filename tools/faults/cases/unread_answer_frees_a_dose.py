"""A station sends a dose to a `run_once` address, and closes with the answer unread, so that its kernel sends
a reset. It retries a second later. One dose is answered at once, and one after 200 ms.

The right result is that each runs once. The control leaves out the retry.
"""

import select
import time
from functools import partial

from ...blackbox.wire import Frame
from ..abandoning import SCREEN
from ..case import Expect, verdict
from ..modbus import Station, read, usual_answer, write
from ..repeated_doses import RepeatedDoses

BUG, EXPECT = 4030, Expect.SOUND


def run(trigger: bool) -> None:
    site = RepeatedDoses()

    def stage(work: float, dose: int) -> bool:
        answered_at = 0.0

        def answer(request: Frame) -> bytes | None:
            nonlocal answered_at
            time.sleep(work * (request.pdu == write(dose)))
            answered_at = time.monotonic()
            return usual_answer(request)

        site.device.answer = answer
        station = Station(site.address, SCREEN)
        station.ask(read())
        station.send(write(dose))
        has_answer = bool(select.select([station.sock], [], [], 1)[0])
        time.sleep(0.06)
        station.sock.close()
        is_prompt = time.monotonic() < answered_at + 0.15
        time.sleep(1)
        if trigger:
            Station(site.address, SCREEN).ask(write(dose), 1)
        return has_answer and is_prompt

    runs = [site.count_runs(partial(stage, work)) for work in (0, 0.2)]
    verdict(max(runs) > 1, f"the doses ran {runs} times")
