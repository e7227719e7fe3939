"""A station writes two watched counts. While all three nodes are down, somebody changes one at the
controller's panel.

The right result is one `observed` event, and that `state` and the report give the new value. The
outage may hide a write, so they blame nobody, and both counts are uncertain in it.
"""

import time
from datetime import UTC, datetime

from ..case import Expect, verdict
from ..panel import Panel
from ..plant import CELL, FILE

BUG = 1160
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    panel = Panel()
    plant, began = panel.plant, datetime.now(UTC).isoformat()
    panel.write(40, 1800)
    panel.poll()
    # This one's outcome is applied only after the restart (bug 1200).
    panel.write(42, 7)
    if trigger:
        plant.stop_all()
    panel.turn(40, 1950)
    time.sleep(1)
    unseen = datetime.now(UTC).isoformat()
    if trigger:
        plant.start_all()
    panel.poll(seconds=4)
    report = plant.succeed("report", FILE, "--cell", CELL, "--from", began)
    found = (
        panel.alarms(),
        [(it["value"], "observed" in it) for it in panel.state()[:2]],
        [it.get("uncertain") for it in panel.state("--at", unseen)[:2]],
        ("held another value than" if trigger else "Polls showed 1 change that") in report,
    )
    alarm = "oven unit 1 holding 41 held [1950] in place of [1800]"
    doubts = ["unvouched"] * 2 if trigger else ["changing", None]
    verdict(found != ([alarm], [(1950, not trigger), (7, False)], doubts, True), f"{found}")
