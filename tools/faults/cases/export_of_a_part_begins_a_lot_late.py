"""On an export that begins within a lot, a report takes a repeat of the lot's id for its beginning.

A station begins lot 4711, sets 2600 and then 1800, and later repeats the id. The export begins after
the two changes. The right result is a refusal, or the lot's true beginning, as in the control, whose
export has all records.
"""

import re
from datetime import UTC, datetime
from pathlib import Path

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG = 1519
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    tags = "Name,Controller,Address,Type,Lot\nsetpoint,oven,40,int16,\nlot,oven,50,uint16,yes\n"
    Path("/run/tags.csv").write_text(tags)
    plant = Plant(settings='deadline_ms = 1000\ntags = "/run/tags.csv"').start_all()

    def send(*writes: tuple[int, int]) -> None:
        require(all(plant.takes(write(*it)) for it in writes), "a write was lost")

    send((1800, 40), (4711, 50), (2600, 40), (1800, 40))
    part = ["--from", datetime.now(UTC).isoformat()] if trigger else []
    send((1800, 40), (4711, 50), (1800, 40), (4712, 50))
    (plant.folder / "part").write_text(plant.succeed("export", FILE, "--cell", CELL, *part))
    done = plant.qgate("report", FILE, "part", "--cell", CELL, "--lot", "4711")
    text = " ".join(re.sub(r"(?s)<style.*</style>|<[^>]*>", " ", done.stdout).split())
    verdict(done.returncode == 0 and " 2600" not in text, f"{text[:1500]} {done.stderr.strip()}")
