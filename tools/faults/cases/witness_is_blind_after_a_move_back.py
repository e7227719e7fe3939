"""A cell moves from c to d and from b to e, and the witness gets the new files. The cell then moves
back, which adds no cell, node or key, so the witness keeps its files (control: it gets new ones).
Stations write, and the witness makes a round.

The right result is that it keeps the new heads, or says that it can't see the cell.
"""

import json
import shutil

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, Plant

BUG, EXPECT = 4406, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(settings="deadline_ms = 500", nodes="abcde").start_all()
    plant.succeed("apply", FILE, "--reason", "First")
    home = plant.folder / "witness"

    def move(old: str, new: str) -> None:
        require(plant.edit(json.dumps(list(old)), json.dumps(list(new))), "the edit is refused")
        plant.succeed("apply", FILE, "--reason", "Move")
        moves = within(60, lambda: plant.qgate("move", FILE, "--cell", CELL).returncode == 0)
        require(moves, "the cell didn't move")
        plant.succeed("apply", FILE, "--reason", "Moved")

    def give_files() -> None:
        shutil.copytree(plant.folder / "keys", home / "keys", dirs_exist_ok=True)
        shutil.copy(plant.file, home)

    move("abc", "ade")
    give_files()
    move("ade", "abc")
    if not trigger:
        give_files()
    require(plant.takes(write(1)), "the cell took no write")
    written = plant.log()[-1]["index"]

    def is_sound() -> bool:
        done = plant.qgate("witness", f"witness/{FILE}", "witness/heads.jsonl", "--once")
        heads = map(json.loads, (home / "heads.jsonl").read_text().splitlines())
        signers = {it["node"] for it in heads if it["len"] > written}
        return len(signers) > 1 or done.returncode == 2 and "has moved" in done.stderr + done.stdout

    is_faulty = not within(20, is_sound, 0.5)
    verdict(is_faulty, f"it vouches for the cell without its newest heads: {is_faulty}")
