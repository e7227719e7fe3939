"""A station always sends transaction id 0. It gives up on a slow "set 100" and sends "set 200",
which the gate drops.

The right result is that it gets no confirmation, which it would take for that of "set 200".
"""

import threading
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, receive, usual_answer, write
from ..plant import DEVICE, PATIENCE, Plant, cell, controller

BUG = 248
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    device, may_answer = Device(DEVICE), threading.Event()
    oven = controller(settings="timeout_ms = 10000\nmax_in_flight = 1")
    plant = Plant(cell(controllers=oven)).start_all()
    station = plant.station()
    require(station.ask(write(1), transaction=0), "a healthy cell took no write")

    def answer(request: Frame) -> bytes | None:
        may_answer.wait()
        return usual_answer(request)

    device.answer = answer
    station.send(write(100), 0)
    require(within(PATIENCE, lambda: 100 in device.values()), "the first write didn't arrive")
    time.sleep(0.5)
    station.send(write(200), 0 if trigger else 1)
    time.sleep(2)
    may_answer.set()
    station.sock.settimeout(2)
    try:
        reply = receive(station.sock)
    except OSError:
        verdict(not trigger, "the station gets no answer")
    verdict(trigger, f"the station gets {reply}, and the controller {device.values()}")
