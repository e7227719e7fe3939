"""A controller acknowledges a slow write with exception 5, and confirms it 2 s later. Meanwhile a screen
sends the loop-back test 8/0, which gets exception 1 (control: its echo), and then a poll.

The right result is that the station gets its confirmation, as under 0.5.0.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, receive, usual_answer, write
from ..plant import DEVICE, Plant

BUG = 1349
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    def answer(it: Frame) -> bytes | None:
        if it.pdu == write(9):
            return bytes([0x86, 5])
        return bytes([0x88, 1]) if it.pdu[0] == 8 and trigger else usual_answer(it)

    device = Device(DEVICE)
    device.answer = answer
    plant = Plant().start_all()
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    station, screen, got = plant.station(), plant.station(), None
    require(within(30, lambda: station.ask(write(1), 2)), "no write passed")
    require(station.ask(write(9)) == bytes([0x86, 5]), "no exception 5")
    slow = device.receipts[-1]
    require(screen.ask(bytes([8, 0, 0, 1, 2])), "the test got no answer")
    require(screen.ask(read()), "a poll failed")
    time.sleep(2)
    with contextlib.suppress(OSError):
        slow.connection.sendall(slow.frame.encode())
        got = receive(station.sock).pdu
    verdict(got != write(9), f"the station got {got!r}")
