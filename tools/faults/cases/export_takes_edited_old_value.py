"""An export's value from before its range is edited.

The right result is that `qgate verify` fails the file, or that a search marks that value as unsigned.
"""

import json
import re
import time
from typing import Any

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG = 94
EXPECT = Expect.SOUND


def search_edited_export(trigger: bool) -> list[Any]:
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(100)) and plant.takes(write(200)), "a healthy cell took no write")
    time.sleep(3)
    start = str(plant.log()[-1]["index"])
    text = plant.succeed("export", FILE, "--cell", CELL, "--start", start)
    if trigger:
        text = re.sub(r'("earlier_values": ?)\[\d+\]', r"\1[900]", text)
    (plant.folder / "export").write_text(text)
    if plant.qgate("verify", FILE, "export").returncode:
        verdict(False, "`verify` fails the file")
    shown = plant.succeed("log", "export", "--format", "jsonl", "--changes")
    lines = [json.loads(line) for line in shown.splitlines()]
    require(lines, "the export shows no change")
    return lines


def run(trigger: bool) -> None:
    lines = search_edited_export(trigger)
    old = [it["old_values"] for it in lines if "old_values" not in it.get("unsigned", [])]
    verdict([900] in old, f"`verify` passes the file, whose unmarked old values are {old}")
