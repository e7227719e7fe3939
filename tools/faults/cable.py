"""A cable that delays or loses frames. It needs no netem."""

import contextlib
import fcntl
import heapq
import itertools
import os
import select
import struct
import time
from collections.abc import Callable

from .case import background, shell
from .modbus import Address, Station
from .network import plug
from .plant import NODES

TUNSETIFF, TAP_WITHOUT_HEADER = 0x400454CA, 0x1002
SYN = 2


class Cable:
    """Goes between a switch and its `port`. `delay` gives each frame's in seconds, or None to lose it."""

    def __init__(self, port: str, switch: str = "front", one_way: float = 0) -> None:
        self.delay: Callable[[bytes], float | None] = lambda _: one_way
        self.taps = [os.open("/dev/net/tun", os.O_RDWR) for _ in "IO"]
        for side, tap in zip("IO", self.taps, strict=True):
            request = struct.pack("16sH22x", f"{side}{port}".encode(), TAP_WITHOUT_HEADER)
            fcntl.ioctl(tap, TUNSETIFF, request)
        shell(f"""ip link add B{port} up type bridge ageing_time 0 mcast_snooping 0
            ip link set {port} up master B{port}
            ip link set I{port} up master B{port}
            ip link set O{port} up master {switch}""")
        background(self._carry)

    def connect_slowly(self, to: Address, host: str) -> Station:
        """Opens a station's connection, and loses the last packet of its handshake."""
        ports: list[bytes] = []

        def lose_third(frame: bytes) -> float | None:
            if frame[12:14] == b"\x08\0" and frame[23] == 6:
                if frame[47] == SYN:
                    ports.append(frame[34:36])
                elif frame[34:36] in ports:
                    self.delay = lambda _: 0
                    return None
            return 0

        self.delay = lose_third
        return Station(to, host)

    def _carry(self) -> None:
        queue, numbers = list[tuple[float, int, bool, bytes]](), itertools.count()
        while True:
            wait = max(0, queue[0][0] - time.monotonic()) if queue else 1
            for tap in select.select(self.taps, [], [], wait)[0]:
                frame = os.read(tap, 65536)
                if (delay := self.delay(frame)) is not None:
                    due = time.monotonic() + delay
                    heapq.heappush(queue, (due, next(numbers), tap == self.taps[0], frame))
            while queue and queue[0][0] <= time.monotonic():
                _, _, is_from_host, frame = heapq.heappop(queue)
                with contextlib.suppress(OSError):
                    os.write(self.taps[is_from_host], frame)


def plug_afar(host: str, address: str, one_way: float) -> Cable:
    """Puts `host` in 10.7.0.0/24, behind a router and the cable that this returns."""
    plug("router", "10.9.0.254/24")
    plug("router", "10.7.0.254/24", "far", "eth1")
    plug(host, f"{address}/24", "far")
    shell("echo 1 > /proc/sys/net/ipv4/ip_forward", "router")
    shell("ip route add default via 10.7.0.254", host)
    for node in NODES:
        shell("ip route add 10.7.0.0/24 via 10.9.0.254", node)
    return Cable("router-eth1", "far", one_way)
