"""A cell that keeps its stations' connections. Its nodes have one network for each other, and one
for the hall."""

import fcntl
import socket
import struct
import time

from .cable import Cable
from .case import require, shell, take_priority, within
from .modbus import Device, Station, read, write
from .network import plug
from .plant import NODES, PATIENCE, Plant, cell, controller

FLOATING, OVEN = ("10.6.0.50", 502), ("10.6.0.10", 502)
SCREEN = "screen"
SIOCSIFFLAGS = 0x8914


class Keeping:
    """The stations' host is behind a router, and `one_way` seconds away."""

    def __init__(self, settings: str, oven: str = "", one_way: float = 0) -> None:
        take_priority()
        plug("oven", f"{OVEN[0]}/24", "hall")
        first = controller(address=OVEN, settings=f'floating_address = "{FLOATING[0]}"\n{oven}')
        cells = cell(settings='source_address = "10.6.0.200"', controllers=first)
        self.plant = Plant(cells, f'on_failover = "keep"\n{settings}', on_network=True)
        plug("router", "10.6.0.254/24", "hall")
        plug("router", "10.7.0.254/24", "far", "eth1")
        plug(SCREEN, "10.7.0.20/24", "far")
        shell("echo 1 > /proc/sys/net/ipv4/ip_forward", "router")
        shell("ip route add default via 10.7.0.254", SCREEN)
        for number, node in enumerate(NODES, 1):
            plug(node, f"10.6.0.{number}/24", "hall", "eth1")
            shell("ip route add 10.7.0.0/24 via 10.6.0.254", node)
        if one_way:
            Cable("router-eth1", "far", one_way)
        self.device = Device(OVEN, "oven")
        self.plant.start_all()

    def leading_holder(self) -> str:
        """Waits until one node has led and held the floating address for a second."""

        def look() -> str | None:
            if not self.plant.is_healthy():
                return None
            for paint in self.plant.status()["cells"]:
                for it in paint["addresses"]:
                    if it["address"] == FLOATING[0] and it["holder"] == paint["leader"]:
                        return str(it["holder"] or "")
            return None

        def lasts() -> str | None:
            node = look()
            time.sleep(1)
            return node if node == look() else None

        return require(within(PATIENCE, lasts), "no node both leads and holds the address")

    def station(self) -> Station:
        """A connection that has written, and is old enough to be kept."""

        def attempt() -> Station | None:
            try:
                station = Station(FLOATING, SCREEN)
            except OSError:
                return None
            pdus = read(), read(), write(1, 50), write(2, 50)
            return station if all(station.ask(it, 1.1) for it in pdus) else None

        station = require(within(PATIENCE, attempt), "a healthy cell gave no answer")
        time.sleep(1)
        return station


def set_cable(port: str, is_in: bool) -> None:
    """Pulls a cable or puts it back, without the time that a command takes to start."""
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        fcntl.ioctl(sock, SIOCSIFFLAGS, struct.pack("16sH22x", port.encode(), 0x1002 | is_in))
