"""A contractor's station may reach the oven's port 80 until ten minutes ago. The clock of the node that
holds the oven's address goes an hour back (control: it doesn't), and the contractor connects.

The right result is that the connection isn't passed, since `until` goes by the median of the clocks.
"""

from datetime import UTC, datetime, timedelta

from ..case import Expect, require, shell, verdict, within
from ..clocks import Clock
from ..modbus import Device, Station, write
from ..plant import FILE, FLOOR, NODES, PATIENCE
from ..retrofit import PLACES, retrofit
from ..stale import holder

BUG, EXPECT = 4072, Expect.SOUND
OVEN, STAFF, CONTRACTOR = PLACES["oven"], "10.9.0.20", "10.9.0.21"
PAGE = (OVEN[0], 80)
SETTINGS = f"""pass = [{{ tcp = 80, stations = ["contractor", "staff"] }}]
[[station]]
name = "staff"
hosts = ["{STAFF}"]
write = ["paint/*"]
[[station]]
name = "contractor"
hosts = ["{CONTRACTOR}"]
write = ["paint/*"]
until = """


def passes(source: str, value: int) -> bool:
    try:
        return Station(PAGE, FLOOR, source).ask(write(value), 2) == write(value)
    except OSError:
        return False


def run(trigger: bool) -> None:
    until = (datetime.now(UTC) - timedelta(minutes=10)).isoformat(timespec="seconds")
    plant = retrofit(oven=SETTINGS + until)
    shell(f"ip addr add {CONTRACTOR}/24 dev eth0", FLOOR)
    Device(OVEN, "oven")
    page, clocks = Device(PAGE, "oven"), {node: Clock() for node in NODES}
    for node in NODES:
        plant.start(node, under=clocks[node].under)
    plant.await_health()
    require(within(PATIENCE, lambda: holder(plant, OVEN[0]) == "a"), "a lacks the address")
    if trigger:
        clocks["a"].set(-3600)
        is_named = within(PATIENCE, lambda: "clock" in plant.qgate("status", FILE).stdout)
        require(is_named, "`status` doesn't name the clock")
    for _ in range(3):
        require(within(PATIENCE, lambda: passes(STAFF, 1)), "nothing passes")
        passes(CONTRACTOR, 2)
    verdict(2 in page.values(), f"{page.values().count(2)} of its 3 connections were passed")
