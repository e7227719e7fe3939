"""A station always sends transaction id 0, and is patient. Its cable is cut for a second as the
controller carries out its write, and another node is killed.
If its connection breaks, it sends the write again.

The right result is that the write runs once.
"""

import threading

from ...blackbox.wire import Frame
from ..abandoning import OLD, SCREEN, Abandoning
from ..case import Expect, require, take_priority, verdict
from ..modbus import Station, write
from ..network import lose
from ..plant import NODES, PORT

BUG = 470
EXPECT = Expect.SOUND
HOLDS_WHEN_CROWDED = True


def run(trigger: bool) -> None:
    take_priority()
    site = Abandoning()
    screen = site.screen_without_ids("a")
    if trigger:
        site.cut_as_it_runs(OLD)
        cut, third = site.device.answer, max(set(NODES) - {"a", site.plant.leader()})

        def answer(request: Frame) -> bytes | None:
            if request.pdu == write(OLD):
                site.plant.kill(third)
            return cut(request)

        site.device.answer = answer
        threading.Timer(1, lose).start()
    if not screen.ask(write(OLD), transaction=0, wait=4):
        Station((site.plant.address("a"), PORT), SCREEN).ask(write(OLD), transaction=0, wait=2)
    runs = site.device.values().count(OLD)
    require(runs, "the write never arrived")
    verdict(runs > 1, f"the write ran {runs} times")
