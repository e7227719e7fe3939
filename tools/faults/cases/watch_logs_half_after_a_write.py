"""A station writes a watched 32-bit setpoint, which changes only its low word. A moment later the
controller's program sets another value, which differs in both words.

The right result is that the report gives no value that the controller never held.
"""

import struct
import time
from datetime import UTC, datetime

from ...blackbox.wire import Frame
from ..case import Expect, background, folder, require, verdict
from ..modbus import Device, read, usual_answer
from ..plant import CELL, DEVICE, FILE, Plant, cell, controller

BUG = 1142
EXPECT = Expect.SOUND

TAGS = """Name,Controller,Address,Type,Word order
count,oven,40,uint32,high first
"""


def run(trigger: bool) -> None:
    device, held = Device(DEVICE), [bytes(4)]

    def answer(request: Frame) -> bytes | None:
        if request.pdu[0] == 16:
            held.append(request.pdu[6:])
        return bytes([3, 4]) + held[-1] if request.pdu == read(40, 2) else usual_answer(request)

    device.answer = answer
    tags = folder() / "tags.csv"
    tags.write_text(TAGS)
    oven = controller(settings='watch = ["holding 40-41"]')
    plant = Plant(cell(controllers=oven), f'deadline_ms = 1000\ntags = "{tags}"').start_all()
    began, screen = datetime.now(UTC).isoformat(), plant.station()

    def poll() -> None:
        station = plant.station()
        while True:
            station.ask(read(40, 2))
            time.sleep(0.1)

    background(poll)
    for count in [64000, 65000]:
        time.sleep(3)
        require(screen.ask(struct.pack(">BHHBI", 16, 40, 2, 4, count)), "the cell took no write")
    time.sleep(0.1 if trigger else 3)
    held.append(struct.pack(">I", 66000))
    time.sleep(4)
    shown = plant.succeed("report", FILE, "--cell", CELL, "--from", began)
    require("66000" in shown, "the last value isn't shown")
    verdict("130536" in shown, f"the report gives 130536: {'130536' in shown}")
