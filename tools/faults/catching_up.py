"""A node on a new disk that takes long to copy its cell's history, and the load that fills that."""

import contextlib
import os
import shutil
import struct
import time

from ..blackbox.wire import Frame
from .case import require, shell, within
from .modbus import Address, Station, receive
from .plant import PATIENCE, PORT, Plant

BATCH = 64


def flood(
    to: Address, count: int, registers: int = 1, units: int = 1, host: str | None = None
) -> None:
    """Has so many different writes answered, which go to the first `units` in turn."""
    answered = 0

    def frame(number: int) -> bytes:
        values = os.urandom(2 * registers)
        pdu = struct.pack(">BHHB", 16, number % 60_000, registers, len(values)) + values
        return Frame(number % 65536, 1 + number % units, pdu).encode()

    def connect_and_write() -> bool:
        nonlocal answered
        with contextlib.suppress(OSError), Station(to, host).sock as sock:
            sock.settimeout(2)
            while answered < count:
                sock.sendall(b"".join(frame(answered + it) for it in range(BATCH)))
                answered += sum(bool(receive(sock)) for _ in range(BATCH))
        return answered >= count

    require(within(PATIENCE, connect_and_write), "the flood was not answered")


def fill_history(to: Address, host: str | None = None) -> None:
    """With about 5 MB. A node seals that at once, and frees it when a later write comes."""
    flood(to, 20_000, registers=120, host=host)
    for _ in range(6):
        time.sleep(0.5)
        flood(to, 1, host=host)


def slow_down_copies_to_c(plant: Plant, interface: str, host: str | None = None) -> None:
    """Node c then copies history at 200 kbit/s, so that 5 MB stand for a history of days. Its live
    links are not slowed, since a and b dial those."""
    to_c = f"match ip dst {plant.address('c')} match ip sport 7400 0xffff"
    script = f"""tc qdisc add dev {interface} root handle 1: htb
        tc class add dev {interface} parent 1: classid 1:1 htb rate 200kbit
        tc filter add dev {interface} parent 1: protocol ip u32 {to_c} flowid 1:1"""
    shell(script, host)


def replace_disk_of_c(plant: Plant, is_slow: bool) -> None:
    """Fills the history of a plant on loopback, and starts c on an empty folder."""
    shell("ip link set lo mtu 1500")
    plant.kill("c")
    shutil.rmtree(plant.folder / "c")
    fill_history((plant.address("a"), PORT))
    if is_slow:
        slow_down_copies_to_c(plant, "lo")
    plant.start("c")


def is_recovering(plant: Plant, node: str) -> bool:
    problems = plant.status()["problems"]
    return any(it["title"] == "Node recovering" and node in it["nodes"] for it in problems)
