"""A station always sends transaction id 0, and takes the answers by their order. The deadline is a
second. It polls unit 1, which takes 0.65 s, and unit 2, and then writes the first poll's register.

The right result is that it doesn't take the second poll's answer for the first's.
"""

import contextlib
import time

from ...blackbox.wire import READ, Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, receive, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 475
EXPECT = Expect.SOUND
FIRST, SECOND = 40, 41


def answer(request: Frame) -> bytes | None:
    """Each register holds its address."""
    if request.pdu == read(FIRST):
        time.sleep(0.65)
    return bytes([READ, 2]) + request.pdu[1:3] if request.pdu[0] == READ else usual_answer(request)


def run(trigger: bool) -> None:
    Device(DEVICE).answer = answer
    station = (
        Plant(cell(controllers=controller(settings="timeout_ms = 3000"))).start_all().station()
    )
    require(station.ask(read(), transaction=0), "a healthy cell gave no answer")
    station.send(read(FIRST), 0)
    station.send(read(SECOND), 0, unit=2)
    if trigger:
        time.sleep(0.01)
        station.send(write(7, FIRST), 0)
    station.sock.settimeout(2)
    value = None
    with contextlib.suppress(OSError):
        value = receive(station.sock).pdu[-1]
    verdict(value == SECOND, f"the poll of register {FIRST} gets {value}")
