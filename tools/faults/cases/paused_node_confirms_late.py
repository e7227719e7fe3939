"""A station that always sends transaction id 0 writes, and its node is then paused for two seconds.

The right result is that it gets no confirmation, which it would take for its next request's answer.
"""

from signal import SIGCONT, SIGSTOP
from threading import Timer

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, receive, usual_answer, write
from ..plant import DEVICE, NODES, Plant, cell, controller

BUG = 320
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="timeout_ms = 5000"))).start_all()
    node = max(set(NODES) - {plant.leader()})

    def answer(request: Frame) -> bytes | None:
        if request.pdu == write(7):
            plant.signal(node, SIGSTOP)
            Timer(2, plant.signal, (node, SIGCONT)).start()
        return usual_answer(request)

    device.answer, station = answer, plant.station(node)
    require(all(station.ask(read()) for _ in range(2)), "a poll failed")
    station.send(write(7), station.transaction if trigger else None)
    station.sock.settimeout(6 if trigger else 30)
    try:
        receive(station.sock)
    except OSError:
        require(7 in device.values(), "the write never arrived")
        verdict(not trigger, "the write gets no answer")
    verdict(trigger, "the write is confirmed")
