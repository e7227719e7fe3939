"""At a controller's panel, somebody changes both ends of a watched string. They also turn a watched
32-bit setpoint twice within 10 s, and only the second turn changes its high word.

The right result is that `state` and the report give no value that the controller never held.
"""

import struct
import time
from datetime import UTC, datetime

from ...blackbox.wire import Frame
from ..case import Expect, background, folder, require, verdict, within
from ..modbus import Device, read, usual_answer
from ..plant import CELL, DEVICE, FILE, PATIENCE, Plant, cell, controller

BUG = 1142
EXPECT = Expect.SOUND

TAGS = """Name,Controller,Address,Type,Word order
count,oven,40,uint32,high first
recipe,oven,42,string(8),high first
"""


def run(trigger: bool) -> None:
    device, panel = Device(DEVICE), [struct.pack(">I8s", 65000, b"A1-RED-1")]

    def answer(request: Frame) -> bytes | None:
        return bytes([3, 12]) + panel[-1] if request.pdu == read(40, 6) else usual_answer(request)

    device.answer = answer
    tags = folder() / "tags.csv"
    tags.write_text(TAGS)
    oven = controller(settings='watch = ["holding 40-45"]')
    plant = Plant(cell(controllers=oven), f'deadline_ms = 1000\ntags = "{tags}"').start_all()
    began, screen = datetime.now(UTC).isoformat(), plant.station()
    require(screen.ask(struct.pack(">BHHB", 16, 40, 6, 12) + panel[0]), "the cell took no write")

    def poll() -> None:
        while True:
            screen.ask(read(40, 6))
            time.sleep(0.1)

    def turn(count: int, recipe: bytes) -> None:
        def events() -> int:
            return plant.succeed("log", "--plant", FILE, "--events").count("observed")

        before = events()
        panel.append(struct.pack(">I8s", count, recipe))
        require(within(PATIENCE + 10, lambda: events() > before), "the change wasn't logged")

    background(poll)
    time.sleep(3)
    turn(65500, b"B1-RED-2" if trigger else b"B1-RED-1")
    time.sleep(0 if trigger else 11)
    turn(66000, panel[-1][4:])
    shown = plant.succeed("state", FILE, "--cell", CELL)
    shown += plant.succeed("report", FILE, "--cell", CELL, "--from", began)
    mixed = [it for it in ["131036", "131,036", "B1-RED-1" * trigger] if it and it in shown]
    require(mixed or "66000" in shown, "the last value isn't shown")
    verdict(bool(mixed), f"values that never were: {mixed}")
