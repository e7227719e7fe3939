"""A controller has `on_drop = "exception"`. A station always sends transaction id 0, and takes the
answers by their order. It sends a slow poll, and behind it a write, which is dropped.

The right result is that the write's exception doesn't come before the poll's answer.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, receive, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 479
EXPECT = Expect.SOUND
SLOW, REFUSAL = read(5), bytes([0x86, 10])


def run(trigger: bool) -> None:
    device, oven = Device(DEVICE), controller(settings='on_drop = "exception"\ntimeout_ms = 5000')
    station = Plant(cell(controllers=oven), "deadline_ms = 200").start_all().station()
    for _ in range(3):
        require(station.ask(read(), 10, transaction=0), "a healthy cell gave no answer")

    def answer(request: Frame) -> bytes | None:
        if trigger and request.pdu == SLOW:
            time.sleep(0.4)
        return usual_answer(request)

    device.answer = answer
    station.send(SLOW, 0)
    station.send(write(7, 9), 0)
    station.sock.settimeout(2)
    got = []
    with contextlib.suppress(OSError):
        while True:
            got.append(receive(station.sock).pdu)
    verdict(got[:1] == [REFUSAL], f"the station gets {got}")
