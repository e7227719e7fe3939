"""A station has counted 300 ids, and gives up on "set 100". It then sends "set 200" under its next id, and the old frame
behind it, in one segment. (Control: only the old frame.)

The right result is that it gets the old confirmation only in the control, since the register ends at 200.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, read, receive, write
from ..plant import DEVICE, Plant

BUG, EXPECT = 4393, Expect.SOUND


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    require(plant.takes(write(1)), "the cell takes no write")
    station = plant.station()
    require(all(station.ask(read()) for _ in range(300)), "a poll got no answer")
    require(station.ask(write(100)) == write(100), "the first write failed")
    time.sleep(1)
    old, new = (
        Frame(station.transaction, 1, write(100)),
        Frame(station.transaction + 1, 1, write(200)),
    )
    station.sock.settimeout(2)
    station.sock.sendall(new.encode() * trigger + old.encode())
    answers = list[bytes]()
    with contextlib.suppress(OSError):
        for _ in range(1 + trigger):
            answers.append(receive(station.sock).pdu)
    is_confirmed = write(100) in answers
    words = f"confirmed: {is_confirmed}, and the controller received {device.values()}"
    verdict(is_confirmed == trigger or device.values().count(100) > 1, words)
