"""A device ignores unit ids, and has a thread for each connection. One thread stalls under "set
100", which a panel sent under unit id 255, and the leader is killed. A batch server's "set 200"
under unit id 1 is confirmed through the next leader, and the stalled thread then applies 100. In
the control the panel uses unit id 1 too.

The right result is that `state` is not certain of 200.
"""

import threading

from tools.blackbox.wire import WRITE_ONE, Frame

from ..answers import state
from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, NODES, Plant

BUG, EXPECT = 4054, Expect.SOUND


def run(trigger: bool) -> None:
    applied: list[int] = []
    has_come, may_go_on = threading.Event(), threading.Event()

    def apply(request: Frame) -> bytes | None:
        if request.pdu == write(100):
            has_come.set()
            may_go_on.wait()
        if request.pdu[0] == WRITE_ONE:
            applied.append(request.pdu[4])
        return usual_answer(request)

    Device(DEVICE).answer = apply
    plant = Plant().start_all()
    leader = plant.leader()
    node = max(set(NODES) - {leader})
    panel = plant.station(node)
    panel.send(write(100), unit=255 if trigger else 1)
    require(has_come.wait(30), "the first write did not arrive")
    plant.kill(leader)
    require(plant.takes(write(200), node), "the second write was not confirmed")
    may_go_on.set()
    require(within(30, lambda: applied[-1] == 100), f"the device applied {applied}")
    is_settled = within(30, lambda: all(it["outcome"] != "pending" for it in plant.log()), 1)
    require(is_settled, "the first write got no outcome")

    (line,) = [it for it in state(plant) if (it.get("unit"), it.get("address")) == (1, 0)]
    said = f"certain of {line['value']}" if "uncertain" not in line else line["uncertain"]
    verdict("uncertain" not in line, f"the device holds 100, and state is: {said}")
