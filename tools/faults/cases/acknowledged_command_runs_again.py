"""A device acknowledges a slow command with exception 5, and confirms it later under the same id.
The station reads on after that exception, and sends the frame again if nothing follows.

The right result, through the leader and through a follower, is one run and its confirmation.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..case import Expect, verdict
from ..modbus import Device, Station, read, receive, usual_answer, write
from ..plant import DEVICE, NODES, Plant

BUG = 550
EXPECT = Expect.SOUND


def acknowledgement(pdu: bytes) -> bytes:
    return bytes([pdu[0] | 0x80, 5])


def call(station: Station, pdu: bytes, transaction: int) -> bytes | None:
    for _ in range(2):
        with contextlib.suppress(OSError):
            answer = station.ask(pdu, 8, transaction)
            return receive(station.sock).pdu if answer == acknowledgement(pdu) else answer
    return None


def run(trigger: bool) -> None:
    def answer_slowly(request: Frame) -> bytes | None:
        if trigger:
            first = Frame(request.transaction, request.unit, acknowledgement(request.pdu))
            device.receipts[-1].connection.sendall(first.encode())
            time.sleep(1.5)
        return usual_answer(request)

    device, plant = Device(DEVICE), Plant().start_all()
    stations = [plant.station(node) for node in NODES]
    for station in stations:
        station.ask(read())
    device.answer = answer_slowly
    confirmed = [call(it, write(value), 2) == write(value) for value, it in enumerate(stations)]
    polled = [call(it, read(), 3) == bytes([3, 2, 0, 0]) for it in stations]
    is_right = all(confirmed + polled) and device.values() == [0, 1, 2]
    verdict(not is_right, f"ran {device.values()}, confirmed {confirmed}, polled {polled}")
