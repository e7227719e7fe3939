"""A controller has `max_in_flight = 4` (control: 1), and two screens poll it. Once, it stops eight
bytes short of the end of one screen's answer, and then answers the other screen in full.

The right result is that the first screen gets the true values or no answer.
"""

import contextlib
import struct

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, receive
from ..plant import DEVICE, Plant, cell, controller

BUG, EXPECT = 4041, Expect.SOUND
LONG, SHORT = read(20, 10), read(40, 1)


def true_answer(pdu: bytes) -> bytes:
    return struct.pack(f">BB{pdu[4]}H", 3, 2 * pdu[4], *[7] * pdu[4])


def run(trigger: bool) -> None:
    device, cuts = Device(DEVICE), list[Frame]()
    device.answer = lambda it: true_answer(it.pdu)
    oven = controller(settings=f"max_in_flight = {4 if trigger else 1}\ntimeout_ms = 2000")
    plant = Plant(cell(controllers=oven)).start_all()
    first, second = plant.station(), plant.station()
    for _ in range(20):
        require(within(30, lambda: first.ask(LONG) and second.ask(SHORT)), "no poll passed")

    def answer(request: Frame) -> bytes | None:
        if request.pdu != LONG or cuts:
            return true_answer(request.pdu)
        whole = Frame(request.transaction, request.unit, true_answer(LONG)).encode()
        device.receipts[-1].connection.sendall(whole[:-8])
        cuts.append(request)
        return None

    device.answer = answer
    first.send(LONG)
    require(within(30, lambda: cuts, 0.01), "the poll didn't reach the controller")
    second.send(SHORT)
    first.sock.settimeout(3)
    got = None
    with contextlib.suppress(OSError):
        got = receive(first.sock).pdu
    verdict(got not in (None, true_answer(LONG)), f"all registers hold 7, and it got {got!r}")
