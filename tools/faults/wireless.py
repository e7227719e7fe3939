"""A host on a wireless link that saves power, or is slow."""

import fcntl
import os
import select
import struct
import time
from collections.abc import Callable

from .case import background, shell
from .network import plug

TUNSETIFF, TAP_WITHOUT_HEADER = 0x400454CA, 0x1002
IPV4, ARP = b"\x08\x00", b"\x08\x06"


def tap(switch: str) -> int:
    """A port of `switch` whose frames this process reads and writes."""
    port = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(
        port, TUNSETIFF, struct.pack("16sH22x", f"{switch}-tap".encode(), TAP_WITHOUT_HEADER)
    )
    shell(f"ip link set {switch}-tap up master {switch}")
    return port


def plug_dozing(host: str, address: str, period: float, awake: float) -> None:
    """The host sends at any time, but gets its frames only for `awake` seconds of each `period`."""
    plug(host, address, "air")
    wired, air = tap("front"), tap("air")

    def relay() -> None:
        kept: list[bytes] = []
        wakes_at = time.monotonic()
        while True:
            ready, _, _ = select.select([wired, air], [], [], max(0, wakes_at - time.monotonic()))
            if air in ready:
                os.write(wired, os.read(air, 2048))
            if wired in ready:
                kept.append(os.read(wired, 2048))
            now = time.monotonic()
            if now >= wakes_at:
                wakes_at = now + period
            if now <= wakes_at - period + awake:
                while kept:
                    os.write(air, kept.pop(0))

    background(relay)


def plug_distant(host: str, address: str, delay: float) -> None:
    """Each frame to the host takes `delay` seconds."""
    plug(host, address, "air")
    wired, air = tap("front"), tap("air")

    def relay() -> None:
        kept: list[tuple[float, bytes]] = []
        while True:
            wait = max(0, kept[0][0] - time.monotonic()) if kept else None
            ready, _, _ = select.select([wired, air], [], [], wait)
            if air in ready:
                os.write(wired, os.read(air, 2048))
            if wired in ready:
                kept.append((time.monotonic() + delay, os.read(wired, 2048)))
            while kept and kept[0][0] <= time.monotonic():
                os.write(air, kept.pop(0)[1])

    background(relay)


def plug_slow(host: str, address: str, bits_per_second: int, delay: float) -> list[int]:
    """Frames queue for a link of that speed each way, and then take `delay` seconds. Returns a list
    that gets the size of each IP packet to the host."""
    plug(host, address, "air")
    wired, air = tap("front"), tap("air")
    sizes: list[int] = []

    def relay(source: int, target: int) -> None:
        kept: list[tuple[float, bytes]] = []
        free_at = 0.0
        while True:
            wait = max(0, kept[0][0] - time.monotonic()) if kept else None
            if select.select([source], [], [], wait)[0]:
                frame = os.read(source, 2048)
                kind, size = frame[12:14], len(frame) - 14
                if kind == IPV4 and source == wired:
                    sizes.append(size)
                if kind in (IPV4, ARP):
                    free_at = max(free_at, time.monotonic()) + 8 * size / bits_per_second
                    kept.append((free_at + delay, frame))
            while kept and kept[0][0] <= time.monotonic():
                os.write(target, kept.pop(0)[1])

    background(relay, wired, air)
    background(relay, air, wired)
    return sizes


def put_far_from_peers(node: str, delay: Callable[[], float]) -> None:
    """A node's IP packets to and from the plant's other two take `delay()` seconds."""
    shell(f"ip link add far up type bridge; ip link set {node}-eth0 master far")

    def relay(source: int, target: int) -> None:
        kept: list[tuple[float, bytes]] = []
        while True:
            wait = max(0, kept[0][0] - time.monotonic()) if kept else None
            if select.select([source], [], [], wait)[0]:
                frame = os.read(source, 2048)
                # The nodes have the first three addresses.
                if frame[12:14] == IPV4 and max(frame[29], frame[33]) <= 3:
                    kept.append((time.monotonic() + delay(), frame))
                else:
                    os.write(target, frame)
            while kept and kept[0][0] <= time.monotonic():
                os.write(target, kept.pop(0)[1])

    near, far = tap("front"), tap("far")
    background(relay, near, far)
    background(relay, far, near)
