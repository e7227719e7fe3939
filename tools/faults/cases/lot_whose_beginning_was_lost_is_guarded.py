"""A lot that began in an accepted loss is reported as "The gate ran throughout", with no changes.

The cell is archived. A note begins a lot, and a station sets 2600 and then 1800. All disks are lost,
and the cell is restored from the archive by the manual. A note ends the lot.
The right result is a report that tells of the loss, or a refusal. The control archives after the
lot has begun.
"""

import shutil

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import CELL, DEVICE, FILE, NODES, PATIENCE, Plant

BUG = 1516
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    lot = (FILE, "--cell", CELL, "--lot", "B-4711")
    (plant.folder / "archive").mkdir()

    def archive() -> None:
        def has_copied() -> bool:
            return "records copied: 0" not in plant.succeed("archive", FILE, "a", "--to", "archive")

        plant.succeed("export", FILE, "--cell", CELL)  # Waits for signatures.
        require(within(PATIENCE, has_copied), "nothing was archived")

    require(plant.takes(write(1800, 40)), "no first write")
    archive()
    plant.succeed("note", *lot, "--begin", "racks in")
    if not trigger:
        archive()
    require(plant.takes(write(2600, 40)) and plant.takes(write(1800, 40)), "no writes in the lot")
    for node in NODES:
        plant.kill(node)
        shutil.rmtree(plant.folder / node)
        shutil.copytree(plant.folder / "archive" / CELL, plant.folder / node / "history" / CELL)
    for node in NODES:
        plant.start(node)
    accepted = within(PATIENCE, lambda: not plant.qgate("accept-loss", FILE, "--all").returncode)
    require(accepted and plant.takes(write(1800, 40)), "the cell did not go on")
    plant.await_health()
    plant.succeed("note", *lot, "--end", "racks out")
    page = plant.qgate("report", *lot).stdout
    claims = ("The gate ran throughout", "No confirmed write changed a value", "may be lost")
    said = [claim for claim in claims if claim in page]
    verdict(claims[0] in said, f"the report says {said}")
