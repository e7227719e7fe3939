"""A device has a thread for each connection. One stalls under "set 100", and the leader is killed.
The next leader's "set 200" is confirmed, and the stalled thread then applies 100. An auditor asks
for the state at once, while the first write is still `pending`. A station then sets 200 again,
which changes the device, and the auditor asks for the changes. In the control the auditor first
waits for that outcome.

The right result is that `state` is not certain of 200, and that `--changes` shows the last write.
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

    def sent(*options: str) -> int:
        return sum(it["values"] == [200] for it in plant.log("--outcome", "forwarded", *options))

    Device(DEVICE).answer = apply
    plant = Plant().start_all()
    leader = plant.leader()
    node = max(set(NODES) - {leader})
    panel = plant.station(node)
    panel.send(write(100))
    require(has_come.wait(30), "the first write did not arrive")
    plant.kill(leader)
    require(plant.takes(write(200), node), "the second write was not confirmed")
    may_go_on.set()
    require(within(30, lambda: applied == [200, 100]), f"the device applied {applied}")
    require(within(30, lambda: sent() == 1), "the log lacks the second write")
    if not trigger:
        require(within(30, lambda: not plant.log("--outcome", "pending"), 1), "no outcome came")

    (line,) = [it for it in state(plant) if it.get("address") == 0]
    said = line.get("uncertain") or f"certain of {line['value']}"
    require(plant.takes(write(200), node), "the third write was not confirmed")
    require(within(30, lambda: sent() == 2), "the log lacks the third write")
    hidden = 2 - sent("--changes")
    verdict(
        "uncertain" not in line or hidden,
        f"while the device held 100, state was: {said}; changes that the search hid: {hidden}",
    )
