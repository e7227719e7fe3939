"""A controller has an interlock, and the plant file lists its stations. A host that is in no station
connects, sends two writes, which are denied, and resets its connection, 10,000 times.

Right: that host adds no more to the chain than the manual allows. In the control there is no interlock.
"""

import contextlib
import socket
import struct
import time

from ...blackbox.wire import Frame
from ..accounts import STATIONS, judge_growth, records
from ..case import Expect, require
from ..modbus import Device, write
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG = 4036
EXPECT = Expect.SOUND
INTERLOCK = 'interlocks = [{ start = "holding 100 value 1", after = "holding 0-9" }]'


def run(trigger: bool) -> None:
    Device(DEVICE)
    oven = controller(settings=INTERLOCK if trigger else "")
    plant = Plant(cell(controllers=oven) + STATIONS).start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    before, began = len(records(plant)), time.monotonic()
    frames = Frame(1, 1, write(7)).encode() + Frame(2, 1, write(8)).encode()
    for _ in range(10_000):
        with contextlib.suppress(OSError), socket.socket() as sock:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            sock.bind(("127.0.0.99", 0))
            sock.connect((plant.address("a"), PORT))
            sock.sendall(frames)
            time.sleep(0.0002)
    judge_growth(plant, before, began)
