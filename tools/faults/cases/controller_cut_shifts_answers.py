"""A station always sends transaction id 0. The controller's cable is cut for half a second just as
it answers a write that it had acknowledged. The station gives up, and later sends a poll.

The right result is that it doesn't take the write's confirmation for the poll's answer.
"""

import threading
import time

from ...blackbox.wire import Frame
from ..abandoning import OLD, Abandoning
from ..case import Expect, require, verdict
from ..modbus import read, usual_answer, write
from ..network import lose

BUG = 403
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning("timeout_ms = 5000")
    screen = site.screen_without_ids("a")

    def answer(request: Frame) -> bytes | None:
        if request.pdu == write(OLD):
            time.sleep(0.1)
            lose('iifname "plc-eth0"', 'oifname "plc-eth0"')
            threading.Timer(0.5, lose).start()
        return usual_answer(request)

    if trigger:
        site.device.answer = answer
    screen.ask(write(OLD), transaction=0, wait=0.5 if trigger else 10)
    time.sleep(2)
    require(OLD in site.device.values(), "the write never arrived")
    reply = screen.ask(read(), transaction=0, wait=2)
    verdict(reply == write(OLD), f"the poll gets {reply!r}")
