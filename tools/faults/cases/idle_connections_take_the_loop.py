"""A server keeps 2,000 idle connections to one node, which is more than it can afford to probe. The
last one sends a command into a cut of a second. (Control: it keeps 20.)

The right result is that the probes stay within their budget, that `status` says what to set, that a
quiet connection's first write runs, and that the command doesn't.
"""

import resource
import time
from pathlib import Path

from ..abandoning import OLD, SCREEN, SCREEN_ADDRESS, SCREENS_CABLE
from ..case import Expect, require, take_priority, verdict, within
from ..modbus import Device, Station, write
from ..network import lose, plug
from ..plant import FILE, NETWORK_DEVICE, PORT, Plant, cell, controller

BUG, EXPECT = 2001, Expect.SOUND
# The budget, and the kernel's keepalives for the other connections.
PACKETS_PER_SECOND_MAX = 9500


def run(trigger: bool) -> None:
    take_priority()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    plug(SCREEN, f"{SCREEN_ADDRESS}/24")
    # A port takes 1,024 connections.
    places = [(NETWORK_DEVICE[0], 502 + it) for it in range(2)]
    device = [Device(it, "plc") for it in places][-1]
    ovens = "".join(controller(f"oven{n}", it, PORT + n) for n, it in enumerate(places))
    plant = Plant(cell(controllers=ovens), on_network=True).start_all()
    require(plant.takes(write(1), port=PORT + 1), "no write was taken")
    ports = [PORT + it for it in range(2) for _ in range(1000 if trigger else 10)]
    screens = [Station((plant.address("a"), it), SCREEN) for it in ports]
    time.sleep(2)

    def packets() -> int:
        rows = (it.split() for it in Path("/proc/net/dev").read_text().splitlines())
        return next(int(it[10]) for it in rows if it[0] == f"{SCREEN}-eth0:")

    before, start = packets(), time.monotonic()
    time.sleep(3)
    rate = (packets() - before) / (time.monotonic() - start)
    is_named = "station_timeout_ms" in plant.qgate("status", FILE).stdout
    lost = sum(not it.ask(write(2), 2) for it in screens[-10:-1])
    lose(*SCREENS_CABLE)
    require(not screens[-1].ask(write(OLD), 1), "a write passed the cut")
    lose()
    has_run = within(4, lambda: OLD in device.values())
    is_served = within(10, lambda: screens[-2].ask(write(3), 1))
    verdict(
        rate > PACKETS_PER_SECOND_MAX or is_named != trigger or lost or has_run or not is_served,
        f"{rate:.0f} packets a second, {lost} writes lost, named: {is_named}, the old one ran: {has_run}",
    )
