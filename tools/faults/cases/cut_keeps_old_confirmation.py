"""A station always sends transaction id 0. Its cable is cut as the controller carries out "set 100",
so the confirmation stays in the node's TCP. It gives up, and sends "set 200".

The right result is that it takes no confirmation for that of "set 200", unless that has run.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..abandoning import NEW, OLD, SCREENS_CABLE, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import receive, usual_answer, write
from ..network import lose

BUG = 371
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    screen = site.screen(site.plant.address("a"))
    for _ in range(10):
        screen.ask(write(1), transaction=0)
        time.sleep(0.1)

    def answer(request: Frame) -> bytes | None:
        if trigger and site.device.values()[-1] == OLD:
            lose(*SCREENS_CABLE)
        return usual_answer(request)

    site.device.answer = answer
    is_confirmed = screen.ask(write(OLD), transaction=0, wait=1)
    require(OLD in site.device.values() and bool(is_confirmed) != trigger, "the cut missed")
    site.device.answer = usual_answer
    reply = None
    with contextlib.suppress(OSError):
        screen.send(write(NEW), 0)
        lose()
        screen.sock.settimeout(4)
        reply = receive(screen.sock)
    has_run = within(2, lambda: NEW in site.device.values())
    verdict(reply is not None and not has_run, f"the station gets {reply} for its second write")
