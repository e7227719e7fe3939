"""A device has a thread for each connection. One stalls under "set 100", and the leader is killed.
The next leader's "set 200" is confirmed, and the stalled thread then applies 100.

No gate can change that order. The right result is that the log marks the write that was overtaken,
and no write that was answered in its turn.
"""

import threading

from ...blackbox.wire import WRITE_ONE, Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, NODES, Plant

BUG = 552
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    applied: list[int] = []
    has_come, may_go_on = threading.Event(), threading.Event()

    def apply(request: Frame) -> bytes | None:
        if trigger and request.pdu == write(100):
            has_come.set()
            may_go_on.wait()
        if request.pdu[0] == WRITE_ONE:
            applied.append(request.pdu[4])
        return usual_answer(request)

    def marks() -> dict[int, bool] | None:
        lines = [line for line in plant.log() if line["outcome"] != "dropped"]
        found = {line["values"][0]: bool(line.get("overtaken")) for line in lines}
        is_settled = len(found) == 2 and all(line["outcome"] != "pending" for line in lines)
        return found if is_settled else None

    device = Device(DEVICE)
    device.answer = apply
    plant = Plant().start_all()
    leader = plant.leader()
    node = max(set(NODES) - {leader})
    if trigger:
        station = plant.station(node)
        station.send(write(100))
        require(has_come.wait(30), "the first write did not arrive")
    else:
        require(plant.takes(write(100), node), "the first write was not confirmed")
    plant.kill(leader)
    require(plant.takes(write(200), node), "the second write was not confirmed")
    may_go_on.set()
    require(within(30, lambda: (applied[-1] == 100) == trigger), f"it applied {applied}")
    found = require(within(30, marks), "the log lacks an outcome")
    verdict(found != {100: trigger, 200: False}, f"it applied {applied}, and the marks are {found}")
