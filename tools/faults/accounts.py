"""What the chain has of stations' requests: all writes that reached a node, and little else of strangers."""

import fcntl
import json
import socket
import struct
import termios
import time
from typing import Any, NoReturn

from ..blackbox.wire import Frame
from .case import require, shell, verdict, within
from .modbus import Station, write
from .plant import CELL, FILE, PATIENCE, Plant

# These take 1.2 MB.
BACKLOG = 100_000
STATIONS = '[[station]]\nname = "screen"\nhosts = ["127.0.0.1"]\nwrite = ["*/*"]\n'


def make_room(host: str | None) -> None:
    """Has the sockets that this host opens from now on hold a whole backlog."""
    shell("echo 4096 4000000 8000000 > /proc/sys/net/ipv4/tcp_rmem", host)


def leave_unread(station: Station, count: int) -> int:
    """Sends so many writes, waits until the far end's TCP has acknowledged all, and gives that number."""
    first = station.transaction + 1
    ids = range(first, first + count)
    station.sock.settimeout(PATIENCE)
    station.sock.sendall(b"".join(Frame(it % 65536, 1, write(it % 65536)).encode() for it in ids))
    require(within(PATIENCE, lambda: is_acknowledged(station.sock), 0.005), "TCP took too few")
    return count


def is_acknowledged(sock: socket.socket) -> bool:
    return struct.unpack("i", fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4))) == (0,)


def records(plant: Plant) -> list[Any]:
    """Every record of the plant's one cell."""
    lines = plant.succeed("log", "--plant", FILE, "--cell", CELL, "--format", "raw")
    return [json.loads(line) for line in lines.splitlines()]


def known_writes(plant: Plant) -> int:
    """How many writes the chain logs or counts."""
    chain = records(plant)
    # A count is the last eight bytes of its record.
    counts = [int(it["body"][-16:], 16) for it in chain if it["kind"] == "refused"]
    return sum(it["kind"] == "write" for it in chain) + sum(counts)


def judge_account(plant: Plant, before: int, sent: int) -> NoReturn:
    """The chain must come to know exactly so many writes more than it did `before`."""
    plant.await_health()
    within(20, lambda: known_writes(plant) >= before + sent, 0.5)
    known = known_writes(plant) - before
    verdict(
        known != sent, f"of {sent} writes that reached a node, the chain logs or counts {known}"
    )


def judge_growth(plant: Plant, before: int, began: float) -> NoReturn:
    """Since it had so many records, the chain may have grown by a first 200 kB, and 500 MB a day."""
    allowed = 200_000 + int(500_000_000 * (time.monotonic() - began) / 86_400)
    # A node's records are logged in order.
    for value, node in enumerate(plant.nodes):
        require(plant.takes(write(value + 2), node), "a healthy cell took no write")
    added = records(plant)[before:]
    size = sum(len(it["body"]) // 2 for it in added)
    figure = f"{len(added)} records took at least {size // 1000} kB, of {allowed // 1000} kB"
    verdict(size > allowed, figure)
