"""A guarded mixer's cable is moved to the stations' switch, where a station writes to it.

The right result is a report that doesn't call that time guarded. The control leaves the cable alone.
"""

import contextlib
from datetime import UTC, datetime

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, write
from ..plant import CELL, FILE, FLOOR
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1361, Expect.SOUND


def command(value: int) -> bytes | None:
    shell("ip neigh flush all", FLOOR)
    with contextlib.suppress(OSError):
        return Station(PLACES["mixer"], FLOOR).ask(write(value), 1)
    return None


def run(trigger: bool) -> None:
    plant = retrofit(oven="", mixer="")
    for name in ("oven", "mixer"):
        Device(PLACES[name], name)
    plant.start_all()
    require(within(60, lambda: command(1)), "the mixer takes no write")
    start = datetime.now(UTC).isoformat()
    if trigger:
        shell("ip link set mixer-eth0 master front")
        is_seen = within(60, lambda: "past the gate" in plant.qgate("status", FILE).stdout, 1)
        require(is_seen, "status sees no bypass")
    command(2)

    def is_right() -> bool:
        report = plant.succeed("report", FILE, "--cell", CELL, "--from", start)
        state = plant.succeed("state", FILE, "--cell", CELL, "--controller", "mixer")
        return {"Guarded throughout" not in report, "past the gate" in state} == {trigger}

    verdict(not within(20, is_right, 1), f"the cable was moved: {trigger}")
