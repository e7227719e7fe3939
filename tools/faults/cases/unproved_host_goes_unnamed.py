"""A station's machine never gets the node's probes, so its write is dropped. The operator adds the
line that `status` gives. (Control: it gets them.)

The right result is that its writes then run and are logged as undated, and that a `run_once` command
can't be given twice. In the control, nothing is named, undated or held back.
"""

import json
import time

from ..abandoning import SCREEN, SCREEN_ADDRESS, SCREENS_CABLE, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import Station, read, write
from ..network import lose
from ..plant import FILE, PORT

BUG, EXPECT = 2000, Expect.SOUND
LINE = f"unprobed_hosts = {json.dumps([SCREEN_ADDRESS])}"


def run(trigger: bool) -> None:
    site = Abandoning('run_once = ["holding 7"]')
    plant = site.plant
    require(plant.takes(write(1)), "no write was taken")
    if trigger:
        # Two headers and one byte.
        lose(f"{SCREENS_CABLE[1]} ip protocol tcp ip length 41")
    screen = Station((plant.address("a"), PORT), SCREEN)
    time.sleep(0.6)
    require(bool(screen.ask(write(2), 2)) != trigger, "the first write's fate is the wrong one")
    is_named = within(5, lambda: LINE in " ".join(plant.qgate("status", FILE).stdout.split()))
    if is_named:
        require(plant.edit("deadline_ms", f"{LINE}\ndeadline_ms"), "the line was refused")
        plant.reload()
    is_served = within(10, lambda: screen.ask(write(3), 1))
    for _ in range(2):
        screen.ask(write(9, 7), 2)
        screen.ask(read(), 2)
    doses = site.device.values().count(9)
    marks = {it.get("undated") for it in plant.log("--register", "7")}
    is_shown = "undated" in plant.succeed("log", "--plant", FILE)
    found = (is_named, is_shown, marks, doses)
    right = (True, True, {True}, 1) if trigger else (False, False, {None}, 2)
    verdict(not is_served or found != right, f"named, shown, marks and doses: {found}")
