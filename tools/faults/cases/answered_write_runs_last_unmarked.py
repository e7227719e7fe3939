"""A device has a thread for each connection, and one stalls for about a second under "set 100". The
leader is paused meanwhile. The next leader's "set 200" is confirmed, the stalled thread then
applies 100 and answers, and the former leader goes on. In the control that leader is killed
instead.

No gate can change that order. The right result is that `state` is not certain of 200 once every
write has its outcome, and that the log marks the first write as `overtaken`.
"""

import threading
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from tools.blackbox.wire import WRITE_ONE, Frame

from ..answers import state
from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..network import plug
from ..plant import NETWORK_DEVICE, NODES, Plant, cell, controller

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

    plug("oven", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "oven").answer = apply
    oven = controller(address=NETWORK_DEVICE, settings="timeout_ms = 10000")
    cells = cell(settings="", controllers=oven)
    plant = Plant(cells, "", on_network=True).start_all()
    require(plant.takes(write(1)), "a write was not confirmed")
    time.sleep(3)
    leader = plant.leader()
    node = max(set(NODES) - {leader})
    panel = plant.station(node)
    require(panel.ask(write(2)), "a write was not confirmed")
    panel.send(write(100))
    require(has_come.wait(5), "the first write did not arrive")
    began = time.monotonic()
    # By then the device's kernel has acknowledged it.
    time.sleep(0.06)
    plant.signal(leader, SIGSTOP if trigger else SIGKILL)
    is_set = within(20, lambda: plant.station(node).ask(write(200), 0.6) == write(200), 0)
    require(is_set, "the second write was not confirmed")
    may_go_on.set()
    stall = time.monotonic() - began
    require(within(5, lambda: 100 in applied), "the first write never ran")
    if trigger:
        plant.signal(leader, SIGCONT)
    if applied[-1] == 200:
        verdict(False, f"the device applied {applied}")
    require(within(30, lambda: not plant.log("--outcome", "pending"), 1), "no outcome came")
    time.sleep(3)

    (first,) = [it for it in plant.log() if it["values"] == [100]]
    (line,) = [it for it in state(plant) if it.get("address") == 0]
    said = line.get("uncertain") or f"certain of {line['value']}"
    verdict(
        "uncertain" not in line or not first.get("overtaken"),
        f"after a stall of {stall:.2f} s the device applied {applied}; state is: {said}; "
        f"100 is {first['outcome']}, and overtaken is {first.get('overtaken')}",
    )
