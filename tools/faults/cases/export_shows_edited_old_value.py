"""An export is given a false value from before its range, in today's format and in that of 0.4.0.

The right result is that `qgate verify` fails the file, or that a search doesn't show that value.
"""

import json
import time

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG = 94
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(100)) and plant.takes(write(200)), "a healthy cell took no write")
    time.sleep(3)
    text = plant.succeed("export", FILE, "--cell", CELL, "--start", str(plant.log()[-1]["index"]))
    lines, old = [json.loads(line) for line in text.splitlines()], []
    for name in (lines[0]["format"], "qgate export 4"):
        if trigger:
            lines[0]["format"], lines[1]["earlier_values"] = name, [900]
        (plant.folder / "export").write_text("\n".join(map(json.dumps, lines)))
        if plant.qgate("verify", FILE, "export", "--records-only").returncode == 0:
            shown = plant.succeed("log", "export", "--format", "jsonl", "--changes")
            old += [json.loads(line)["old_values"] for line in shown.splitlines()]
    require(trigger or old, "the export shows no change")
    verdict([900] in old, f"the files that `verify` passes have the old values {old}")
