"""A controller meets a dose at a `run_once` address with exception 5, and confirms it 50 ms later. The station reads
both, and gives the dose again. (Control: the controller only confirms.)

The right result is that the second dose runs. But a station that takes the exception for the last word, and
retries, sends the same packets.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..abandoning import SCREEN
from ..case import Expect, verdict
from ..modbus import Address, Station, read, receive, usual_answer, write
from ..repeated_doses import RepeatedDoses

BUG = 4037
EXPECT = Expect.FAULT
STILL_WORKING = bytes([0x86, 5])


def run(trigger: bool) -> None:
    site = RepeatedDoses()

    def answer(request: Frame) -> bytes | None:
        if trigger and request.pdu[0] == 6:
            early = Frame(request.transaction, request.unit, STILL_WORKING)
            site.device.receipts[-1].connection.sendall(early.encode())
            time.sleep(0.05)
        return usual_answer(request)

    def give(to: Address, dose: int) -> None:
        station = Station(to, SCREEN)
        station.ask(read())
        for _ in range(2):
            if station.ask(write(dose), 1) == STILL_WORKING:
                with contextlib.suppress(OSError):
                    receive(station.sock)
            time.sleep(1)

    site.device.answer = answer
    can_repeat = site.can_repeat(give, 2)
    verdict(not can_repeat, f"both doses ran: {can_repeat}")
