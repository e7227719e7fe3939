"""A relay takes 50 ms for an answer, and keeps a selection for each client's IP address. A station
polls for a while. It then writes a record's number to one register, and reads that record from the
next. The relay has `commanded_by = []` (control: it lacks that line).

The right result is that each read gives the record that was just selected, as over a cable.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..drives import FLOATING, Client, failures, hall
from ..modbus import Device, read, usual_answer, write
from ..plant import NETWORK_DEVICE

BUG, EXPECT = 4041, Expect.SOUND
SELECTION, RECORD = 99, 100


def run(trigger: bool) -> None:
    plant = hall("commanded_by = []" if trigger else "")
    relay, selected, records = Device(NETWORK_DEVICE, "oven"), dict[str, bytes](), list[int]()

    def answer(request: Frame) -> bytes | None:
        client = next(it.sender[0] for it in reversed(relay.receipts) if it.frame is request)
        time.sleep(0.05)
        if request.pdu[:3] == write(0, SELECTION)[:3]:
            selected[client] = request.pdu[3:5]
        elif request.pdu == read(RECORD):
            return bytes([3, 2]) + selected.get(client, bytes(2))
        return usual_answer(request)

    def is_wrong(station: Client, number: int) -> bool:
        if number <= 40 or station.ask(write(number, SELECTION)) != write(number, SELECTION):
            station.ask(read())
        elif record := station.ask(read(RECORD)):
            records.append(int.from_bytes(record[2:], "big"))
            return records[-1] != number
        return False

    relay.answer = answer
    plant.start_all()
    wrong = failures(FLOATING, is_wrong, 70)
    require(records, "no record was read")
    verdict(wrong, f"{wrong} of {len(records)} reads gave another record than the selected one")
