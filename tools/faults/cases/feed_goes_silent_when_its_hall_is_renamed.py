"""A running feed with `--hall` sends nothing more once that hall is renamed, and reports success.

The right result is that it goes on, or says that it is held up, so that `QgateFeedStopped` fires.
The control applies no new name.
"""

import os
import subprocess
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PATIENCE, Plant, cell

BUG = 1524
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant(cell(settings='hall = "h1"')).start_all()
    out, metrics, log = (plant.folder / name for name in ("out", "feed.prom", "feed.log"))
    options = ["--state", "state", "--hall", "h1", "--to", str(out), "--metrics-file", str(metrics)]
    out.touch()
    command = [os.environ["QGATE"], "feed", FILE, *options]
    subprocess.Popen(command, cwd=plant.folder, stderr=log.open("w"))
    require(plant.takes(write(1)), "no first write")
    require(within(PATIENCE, lambda: '"values":[1]' in out.read_text()), "the feed sent nothing")
    require(plant.edit('"h1"', '"north"' if trigger else '"h1"'), "the new name was refused")
    plant.succeed("apply", FILE, "--reason", "the hall's name")
    time.sleep(3)
    require(plant.takes(write(2)), "no second write")
    written_at = time.time()

    def has_succeeded_since() -> bool:
        return float(metrics.read_text().split()[-1]) > written_at + 5

    is_sent = within(PATIENCE, lambda: '"values":[2]' in out.read_text())
    is_content = has_succeeded_since()
    figure = f"sent: {is_sent}, reports success: {is_content}, its log: {log.read_text()!r}"
    verdict(is_content and not is_sent, figure)
