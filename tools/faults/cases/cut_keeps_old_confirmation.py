"""A station always sends transaction id 0. Its cable is cut as the controller carries out "set 100",
so the confirmation stays in the node's TCP. It gives up, and sends "set 200".

The right result is that it takes no confirmation for that of "set 200", unless that has run.
"""

import contextlib

from ..abandoning import NEW, OLD, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import receive, write
from ..network import lose

BUG = 371
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    screen = site.screen_without_ids("a")
    if trigger:
        site.cut_as_it_runs(OLD)
    is_confirmed = screen.ask(write(OLD), transaction=0, wait=1)
    require(OLD in site.device.values() and bool(is_confirmed) != trigger, "the cut missed")
    reply = None
    with contextlib.suppress(OSError):
        screen.send(write(NEW), 0)
        lose()
        screen.sock.settimeout(4)
        reply = receive(screen.sock)
    has_run = within(2, lambda: NEW in site.device.values())
    verdict(reply is not None and not has_run, f"the station gets {reply} for its second write")
