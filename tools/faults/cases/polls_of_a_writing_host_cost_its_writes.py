"""A controller takes 60 ms over each request, serves its connections side by side, and has
`max_connections = 4`. The cell has a source address (control: none). A server polls on two
connections, and writes 40 setpoints on a third, one each 300 ms.

The right result is that no write is lost behind its polls.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..drives import Client, hall, keep_polling
from ..modbus import Device, read, usual_answer, write
from ..plant import NETWORK_DEVICE, PATIENCE

BUG, EXPECT = 4384, Expect.FAULT
SCAN = 0.06


def answer(request: Frame) -> bytes | None:
    time.sleep(SCAN)
    return usual_answer(request)


def run(trigger: bool) -> None:
    plant = hall("max_connections = 4", has_source=trigger)
    device = Device(NETWORK_DEVICE, "oven")
    device.answer = answer
    plant.start_all()
    for block in (10, 20):
        keep_polling(pdu=read(block, 4), gap=0.02)
    time.sleep(3)
    server = Client()
    require(within(PATIENCE, lambda: server.ask(write(0)) == write(0)), "no write passes")
    began = len(device.receipts)
    for value in range(1, 41):
        time.sleep(0.3 + value % 7 / 100)
        server.station.send(write(value))
    time.sleep(1)
    lost = 40 - len(set(device.values()) - {0})
    polled, written = (
        {it.sender for it in device.receipts[began:] if it.frame.pdu[:3] == pdu[:3]}
        for pdu in (read(10, 4), write(0))
    )
    shared = polled & written
    verdict(lost > 2 and shared, f"{lost} of 40 writes were lost, and polls shared {shared}")
