"""A follower is cut off from its two peers, even for ARP, but not from the stations.

The right result is that a station of the floating address goes on writing through the other two.
"""

import contextlib
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..network import lose, plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG = 439
EXPECT = Expect.SOUND
FLOATING = ("10.9.0.50", 502)


def is_served() -> bool:
    with contextlib.suppress(OSError):
        return bool(Station(FLOATING, FLOOR).ask(write(1), 0.5))
    time.sleep(0.1)
    return False


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    settings = f'floating_address = "{FLOATING[0]}"'
    cells = cell(controllers=controller(address=NETWORK_DEVICE, settings=settings))
    plant = Plant(cells, "deadline_ms = 400", on_network=True).start_all()
    require(within(PATIENCE, is_served), "a healthy cell took no write")
    status = plant.status()["cells"][0]
    lone = min(set(NODES) - {status["leader"], status["addresses"][0]["holder"]})
    ways = [way for it in NODES if it != lone for way in ((lone, it), (it, lone))]
    kinds = "" if trigger else "ether type ip"
    lose(*[f'iifname "{a}-eth0" oifname "{b}-eth0" {kinds}' for a, b in ways])

    served_at = cut_at = time.monotonic()
    while (gap := time.monotonic() - served_at) < 3 and served_at < cut_at + 8:
        served_at = time.monotonic() if is_served() else served_at
        time.sleep(0.1)
    verdict(gap >= 3, f"the station's last wait for a write was {gap:.1f} s")
