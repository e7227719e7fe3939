"""A cell with both kinds of address and the default deadline, and the stations that meet its device."""

import contextlib
import socket
import time
from collections.abc import Callable

from .case import background, require, take_priority, within
from .modbus import Address, Device, Station, read, write
from .network import plug
from .plant import FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

FLOATING: Address = ("10.9.0.100", 502)
START = write(1, 5)
SCREEN_S_POLL = read(7, 2)
STATIONS = """[[station]]
name = "line"
hosts = ["10.9.0.21"]
write = ["*/*"]
[[station]]
name = "screen"
hosts = ["10.9.0.20"]
"""


def hall(settings: str = "", stations: str = "", has_source: bool = True) -> Plant:
    """It isn't started. Its device belongs on the host "oven", and its commander on "line"."""
    take_priority()
    settings = f'floating_address = "{FLOATING[0]}"\n{settings}\n'
    source = 'source_address = "10.9.0.200"' if has_source else ""
    oven = controller(address=NETWORK_DEVICE, settings=settings)
    plant = Plant(cell(settings=source, controllers=oven + stations), "", on_network=True)
    plug("oven", f"{NETWORK_DEVICE[0]}/24")
    plug("line", "10.9.0.21/24")
    return plant


class Client:
    """A station that connects again after each failure."""

    def __init__(self, to: Address = FLOATING, host: str = FLOOR) -> None:
        self.to, self.host = to, host
        self.station = self._connect()

    def ask(self, pdu: bytes, wait: float = 1, unit: int = 1) -> bytes | None:
        if (answer := self.station.ask(pdu, wait, unit=unit)) is None:
            self.close()
            self.station = self._connect()
        return answer

    def close(self) -> None:
        self.station.sock.close()

    def _connect(self) -> Station:
        def attempt() -> Station | None:
            with contextlib.suppress(OSError):
                return Station(self.to, self.host)
            return None

        return require(within(PATIENCE, attempt), "a station could not connect")


def keep_polling(to: Address = FLOATING, pdu: bytes = SCREEN_S_POLL, gap: float = 0.1) -> None:
    def poll() -> None:
        screen = Client(to)
        while True:
            screen.ask(pdu, 0.5)
            time.sleep(gap)

    background(poll)


def start_drive(drive: Device, to: Address = FLOATING) -> tuple[Station, socket.socket]:
    """Starts it beside a screen. Returns the commander, and the drive's end of what wrote."""
    keep_polling(to)
    line = Client(to, "line")
    require(within(PATIENCE, lambda: line.ask(START) == START), "the drive didn't start")
    for _ in range(40):
        line.station.ask(read(5), 1)
        time.sleep(0.1)
    return line.station, [it.connection for it in drive.receipts if it.frame.pdu == START][-1]


def failures(to: Address, ask: Callable[[Client, int], bool], count: int) -> int:
    """How often a station's `ask` says that it has gone wrong, of so many times."""
    station = Client(to)
    wrong = sum(ask(station, number) for number in range(1, count + 1))
    station.close()
    return wrong
