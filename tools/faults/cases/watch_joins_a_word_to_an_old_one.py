"""A panel changes a 32-bit setpoint that a station had written. The nodes restart in turn, a revision
begins to watch it, and the panel then changes its low word.

The right result is that `state` gives no value that the controller never held.
"""

import json
import struct
import time

from ...blackbox.wire import Frame
from ..case import Expect, folder, require, verdict
from ..modbus import Device, read, usual_answer
from ..plant import CELL, DEVICE, FILE, NODES, Plant, cell, controller

BUG = 1122
EXPECT = Expect.SOUND

TAGS = "Name,Controller,Address,Type,Word order\ncount,oven,40,uint32,high first\n"
WATCH = 'watch = ["holding 40-41"]'
WRITTEN, UNWATCHED, LAST = 1000, 70_000, 70_001


def run(trigger: bool) -> None:
    device, held = Device(DEVICE), [WRITTEN]

    def answer(request: Frame) -> bytes | None:
        is_poll = request.pdu == read(40, 2)
        return struct.pack(">BBI", 3, 4, held[-1]) if is_poll else usual_answer(request)

    device.answer = answer
    tags = folder() / "tags.csv"
    tags.write_text(TAGS)
    oven = controller(settings="# later" if trigger else WATCH)
    plant = Plant(cell(controllers=oven), f'deadline_ms = 1000\ntags = "{tags}"').start_all()

    def show(value: int) -> None:
        held.append(value)
        station = plant.station()
        for _ in range(15):
            station.ask(read(40, 2))
            time.sleep(0.2)

    require(plant.station().ask(struct.pack(">BHHBI", 16, 40, 2, 4, WRITTEN)), "no write passed")
    show(WRITTEN)
    show(UNWATCHED)
    if trigger:
        for node in NODES:
            plant.stop(node)
            plant.start(node)
            plant.await_health()
        plant.edit("# later", WATCH)
        plant.succeed("apply", FILE, "--reason", "watch the count")
        show(UNWATCHED)
    show(LAST)
    lines = plant.succeed("state", FILE, "--cell", CELL, "--format", "jsonl").splitlines()
    value = json.loads(lines[0])["value"]
    verdict(value not in held, f"the controller holds {LAST}, and the state gives {value}")
