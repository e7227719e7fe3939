"""Stations write 32-bit counts to two units, somebody turns them at the panel, and nodes restart, in a
seeded order. The words come from a few values, so that they often agree by chance, and the last count
is only half watched.

The right result is that whatever `state` gives as certain, for any time, was held then, and that the
report lists no value that was never held. No event accuses anybody of a station's value.
"""

import random
import re
import time
from datetime import UTC, datetime

from ..case import Expect, require, verdict
from ..panel import COUNTS, Panel
from ..plant import CELL, FILE

BUG = 1122
EXPECT = Expect.SOUND
IS_LONG = True

UNITS = (1, 2)
STEPS = 20
# The high words of the panel's values begin here, and a station's lie below.
TURNED = 100


def act(panel: Panel, rng: random.Random, step: int, turns: bool) -> None:
    """Does something, and then polls for long enough to show it."""
    plant = panel.plant
    for _ in range(rng.randrange(4)):
        panel.write(
            rng.choice(COUNTS), rng.randint(2, 4) << 16 | rng.randrange(3), rng.choice(UNITS)
        )
    fault = rng.choice(["outage", "takeover", "", "", ""])
    if fault == "outage":
        plant.stop_all()
    elif fault == "takeover":
        plant.kill(leader := plant.leader())
    if turns:
        # Each has its turn after the 10 s for which a changed address rests.
        value = (TURNED + step) << 16 | rng.randrange(3)
        panel.turn(COUNTS[step % len(COUNTS)], value, UNITS[step % len(UNITS)])
    if fault == "outage":
        plant.start_all()
    elif fault == "takeover":
        plant.start(leader)
        plant.await_health()
    panel.poll(UNITS, 3 if fault else 2.2)


def run(trigger: bool, seed: int = 0) -> None:
    panel, rng, began = Panel("holding 40-44"), random.Random(seed), time.time()
    answers = []
    for step in range(STEPS):
        act(panel, rng, step, trigger)
        answers.append((time.time(), panel.state()))
    changes = [at + 0.001 for values in panel.history.values() for at, _ in values[1:]]
    for at in changes + [rng.uniform(began, time.time()) for _ in range(60)]:
        answers.append((at, panel.state("--at", datetime.fromtimestamp(at, UTC).isoformat())))

    wrong, certain = [], 0
    for at, line in [(at, it) for at, lines in answers for it in lines if it["value"] is not None]:
        certain += 1
        held = [it for since, it in panel.values(line["address"], line["unit"]) if since <= at][-1]
        if line["value"] != held or ("observed" in line and held >> 16 < TURNED):
            wrong.append(f"{line['value']} by {line['by']} for {held}")
    require(certain > len(answers), "nearly nothing is certain")
    start = datetime.fromtimestamp(began, UTC).isoformat()
    report = panel.plant.succeed("report", FILE, "--cell", CELL, "--from", start)
    listed = {int(it) for it in re.findall(r"→ +(\d+)", re.sub("<[^>]*>", " ", report))}
    ever = {value for values in panel.history.values() for _, value in values}
    wrong += [f"{it} in the report" for it in require(listed, "the report has no change") - ever]
    wrong += [] if trigger else panel.alarms()
    lines = sum(len(it) for _, it in answers)
    verdict(wrong, f"{certain} of {lines} values are certain, and {len(wrong)} wrong: {wrong[:3]}")
