"""A retrofit whose mixer stations may come to reach past the gate."""

import contextlib
from collections.abc import Iterator
from datetime import UTC, datetime

from .case import require, shell, within
from .modbus import Device, Station, write
from .plant import CELL, FILE, FLOOR, Plant
from .retrofit import PLACES, retrofit


def guarded_retrofit() -> tuple[Plant, Device]:
    """The running plant, and its mixer."""
    plant = retrofit(oven="", mixer="")
    Device(PLACES["oven"], "oven")
    mixer = Device(PLACES["mixer"], "mixer")
    plant.start_all()
    require(within(60, lambda: command(1)), "the mixer takes no write")
    return plant, mixer


def command(value: int) -> bytes | None:
    """Writes to whichever host answers for the mixer's address."""
    shell("ip neigh flush all", FLOOR)
    with contextlib.suppress(OSError):
        return Station(PLACES["mixer"], FLOOR).ask(write(value), 1)
    return None


def introduce() -> None:
    """Gives the station and the mixer each other's hardware address, so that neither broadcasts."""
    for host, address, other in ("mixer", PLACES["mixer"][0], FLOOR), (FLOOR, "10.9.0.20", "mixer"):
        card = shell("cat /sys/class/net/eth0/address", host).strip()
        shell(f"ip neigh replace {address} lladdr {card} dev eth0", other)


@contextlib.contextmanager
def move_mixer() -> Iterator[None]:
    """Meanwhile its cable is on the stations' switch."""
    shell("ip link set mixer-eth0 master front")
    yield
    shell("ip link set mixer-eth0 master isolated; bridge link set dev mixer-eth0 isolated on")


def now() -> str:
    return datetime.now(UTC).isoformat()


def names_a_bypass(plant: Plant) -> bool:
    return "past the gate" in plant.qgate("status", FILE).stdout


def report(plant: Plant, start: str) -> str:
    return plant.succeed("report", FILE, "--cell", CELL, "--from", start)


def is_guarded_since(plant: Plant, start: str) -> bool:
    return "The gate ran throughout" in report(plant, start)
