"""A station always sends transaction id 0, and is patient. The leader, which isn't its node, is stopped
by plan under its write, which takes 0.2 s. The station's cable is cut for a second as the controller
confirms that. If its connection breaks, it sends the write again.

The right result is that the write runs once.
"""

import threading
import time
from signal import SIGTERM

from ...blackbox.wire import Frame
from ..abandoning import OLD, SCREEN, Abandoning
from ..case import Expect, require, verdict
from ..modbus import Station, write
from ..network import lose
from ..plant import NODES, PORT

BUG = 470
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    leader = site.plant.leader()
    node = max(set(NODES) - {leader})
    screen = site.screen_without_ids(node)
    site.cut_as_it_runs(OLD)
    cut = site.device.answer

    def answer(request: Frame) -> bytes | None:
        if request.pdu == write(OLD):
            if trigger:
                site.plant.signal(leader, SIGTERM)
            time.sleep(0.2)
            threading.Timer(1, lose).start()
        return cut(request)

    site.device.answer = answer
    if not screen.ask(write(OLD), transaction=0, wait=4):
        Station((site.plant.address(node), PORT), SCREEN).ask(write(OLD), transaction=0, wait=2)
    runs = site.device.values().count(OLD)
    require(runs, "the write never arrived")
    verdict(runs > 1, f"the write ran {runs} times")
