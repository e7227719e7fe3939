"""A node is paused for a second, with no cut. One station is idle meanwhile, and one sends a write
every millisecond. Each has an ordinary TCP stack or a small one.

The right result is that all their connections carry writes again.
"""

import contextlib
import time
from signal import SIGCONT, SIGSTOP

from ..abandoning import SCREEN, Abandoning
from ..case import Expect, background, shell, verdict, within
from ..modbus import Station, write
from ..plant import NODES

BUG = 32
EXPECT = Expect.SOUND


def stream(station: Station, value: int) -> None:
    background(lambda: all(iter(lambda: station.sock.recv(4096), b"")))
    with contextlib.suppress(OSError):
        while True:
            station.send(write(value, register=value))
            time.sleep(0.001)


def run(trigger: bool) -> None:
    site = Abandoning()
    node = max(set(NODES) - {site.plant.leader()})
    idle = []
    for value in (11, 12):
        idle.append(site.screen(site.plant.address(node)))
        background(stream, site.screen(site.plant.address(node)), value)
        for option in ["timestamps", "sack", "window_scaling"]:
            shell(f"sysctl -w net.ipv4.tcp_{option}=0", SCREEN)
    if trigger:
        site.plant.signal(node, SIGSTOP)
    time.sleep(1)
    site.plant.signal(node, SIGCONT)

    def is_served(station: Station) -> bool:
        return any(station.ask(write(2), wait=2) for _ in range(10))

    served = sum(map(is_served, idle))
    earlier = len(site.device.values())
    flows = within(30, lambda: {11, 12} <= set(site.device.values()[earlier:]))
    verdict(served < 2 or not flows, f"{served} of 2 idle ones served, streams flow: {flows}")
