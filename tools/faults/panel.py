"""A cell whose controller keeps its registers, and has a panel at which they can be changed."""

import json
import struct
import time
from collections import defaultdict
from typing import Any

from ..blackbox.wire import Frame
from .case import folder, require
from .modbus import Device, read
from .plant import CELL, DEVICE, FILE, Plant, cell, controller

COUNTS = (40, 42, 44)
TAGS = "Name,Controller,Address,Type,Word order\n" + "".join(
    f"count {it},oven,{it},uint32,high first\n" for it in COUNTS
)
TIMEOUT = 1.0


class Panel:
    """Each unit has a 32-bit count at each of `COUNTS`."""

    def __init__(self, watch: str = "holding 40-45") -> None:
        # By unit and address, each value with the time from which it was held.
        self.history: dict[tuple[int, int], list[tuple[float, int]]]
        self.history = defaultdict(lambda: [(0.0, 0)])
        self.device = Device(DEVICE)
        self.device.answer = self._answer
        tags = folder() / "tags.csv"
        tags.write_text(TAGS)
        oven = controller(settings=f'watch = ["{watch}"]\ntimeout_ms = {TIMEOUT * 1000:.0f}')
        self.plant = Plant(cell(controllers=oven), f'deadline_ms = 500\ntags = "{tags}"')
        self.plant.start_all()

    def values(self, address: int, unit: int = 1) -> list[tuple[float, int]]:
        return self.history[unit, address]

    def turn(self, address: int, value: int, unit: int = 1) -> None:
        self.values(address, unit).append((time.time(), value))

    def write(self, address: int, value: int, unit: int = 1) -> None:
        pdu = struct.pack(">BHHBI", 16, address, 2, 4, value)
        require(self.plant.station().ask(pdu, unit=unit) == pdu[:5], "a write didn't pass")

    def poll(self, units: tuple[int, ...] = (1,), seconds: float = TIMEOUT + 1) -> None:
        station, end = self.plant.station(), time.time() + seconds
        while time.time() < end:
            for unit in units:
                station.ask(read(COUNTS[0], 2 * len(COUNTS)), unit=unit)
            time.sleep(0.05)

    def state(self, *options: str) -> list[Any]:
        text = self.plant.succeed("state", FILE, "--cell", CELL, "--format", "jsonl", *options)
        return [json.loads(line) for line in text.splitlines()]

    def alarms(self) -> list[str]:
        return [it["details"] for it in self.plant.log("--events") if it["event"] == "observed"]

    def _answer(self, request: Frame) -> bytes:
        if request.pdu[0] == 3:
            held = [self.values(it, request.unit)[-1][1] for it in COUNTS]
            return struct.pack(f">BB{len(held)}I", 3, 4 * len(held), *held)
        _, address, _, _, value = struct.unpack(">BHHBI", request.pdu)
        self.turn(address, value, request.unit)
        return request.pdu[:5]
