"""An oven with an interlock, and a batch server that sends it recipes and goes on after any error."""

import contextlib
import itertools
import ssl
import struct
from collections.abc import Callable
from typing import NoReturn

from ..blackbox.wire import READ, Frame
from .case import require, shell, verdict, within
from .modbus import Address, Device, Station, read, usual_answer, write
from .network import plug
from .plant import CELL, FILE, FLOOR, NETWORK_DEVICE, PATIENCE, PORT, Plant, cell, controller

FLOATING: Address = ("10.9.0.100", 502)
FLOATS = f'floating_address = "{FLOATING[0]}"\n'
INTERLOCK = 'interlocks = [{ start = "holding 100 value 1..9999", after = "holding 0-9" }]\n'
SETPOINTS, START = range(3), 100
PANEL = "panel"
REJECTION = bytes([0x86, 3])
# A recipe gives each of its setpoints the number of its lot. Cases name the lots below this one.
LOTS = itertools.count(100)


class Oven(Device):
    """It keeps what is written, and notes its setpoints at each start."""

    def __init__(self, address: Address = NETWORK_DEVICE) -> None:
        super().__init__(address, "oven")
        self.registers: dict[int, int] = {}
        self.lots: dict[int, list[int]] = {}
        # What it says to each of these writes, which it doesn't take.
        self.refusals: dict[bytes, bytes] = {}
        self.answer = self.serve

    def serve(self, request: Frame) -> bytes | None:
        function, register, value = struct.unpack(">BHH", request.pdu[:5])
        if function != READ and request.pdu not in self.refusals:
            self.registers[register] = value
            if register == START and value:
                self.lots[value] = [self.registers.get(it, 0) for it in SETPOINTS]
        return self.refusals.get(request.pdu) or usual_answer(request)

    def mixed_lots(self) -> dict[int, list[int]]:
        return {lot: values for lot, values in self.lots.items() if set(values) != {lot}}


class Server:
    """It keeps its connection, and after a write without an answer it connects again and goes on."""

    def __init__(
        self, to: Address = FLOATING, host: str = FLOOR, tls: ssl.SSLContext | None = None
    ) -> None:
        self.to, self.host, self.tls, self.unit = to, host, tls, 1
        self.station = self.connect()

    def connect(self) -> Station:
        def attempt() -> Station | None:
            with contextlib.suppress(OSError):
                station = Station(self.to, self.host)
                if self.tls:
                    station.sock = self.tls.wrap_socket(station.sock)
                if station.ask(read(), 2):
                    return station
            return None

        return require(within(PATIENCE, attempt), "a station could not connect")

    def reconnect(self, to: Address | None = None) -> None:
        self.station.sock.close()
        self.to = to or self.to
        self.station = self.connect()

    def writes(self, value: int, register: int) -> bool:
        answer = self.station.ask(write(value, register), 2, unit=self.unit)
        if answer is None:
            self.reconnect()
        return answer == write(value, register)

    def download(self, lot: int) -> bool:
        return sum(self.writes(lot, it) for it in SETPOINTS) == len(SETPOINTS)

    def start(self, lot: int) -> bool:
        return self.writes(lot, START)

    def finish(self, lot: int) -> None:
        """Sends all of a recipe but its first setpoint, and then its start."""
        for register in (*SETPOINTS[1:], START):
            self.writes(lot, register)

    def make_lot(self) -> None:
        """Tries until a lot has started."""
        is_made = within(PATIENCE, lambda: self.download(lot := next(LOTS)) and self.start(lot))
        require(is_made, "no lot starts")


def oven_cell(settings: str = FLOATS + INTERLOCK, more: str = "", top: str = "") -> Plant:
    """A cell with a source address, on a network that has an oven and a panel. It isn't started."""
    oven = controller(address=NETWORK_DEVICE, settings=settings)
    cells = cell(settings='source_address = "10.9.0.200"', controllers=oven + more)
    plant = Plant(cells, f"deadline_ms = 300\n{top}", on_network=True)
    plug("oven", f"{NETWORK_DEVICE[0]}/24")
    plug(PANEL, "10.9.0.21/24")
    return plant


def running_oven(settings: str = FLOATS + INTERLOCK, more: str = "") -> tuple[Plant, Oven, Server]:
    """The same cell, after the server's first lot."""
    plant, oven = oven_cell(settings, more), Oven()
    plant.start_all()
    server = Server(FLOATING if FLOATS in settings else own_port(plant, followers(plant)[0]))
    server.make_lot()
    return plant, oven, server


def own_port(plant: Plant, node: str) -> Address:
    return plant.address(node), PORT


def followers(plant: Plant) -> list[str]:
    leader = plant.leader()
    return [it for it in plant.nodes if it != leader]


def holder(plant: Plant) -> str:
    """The node that serves the floating address."""

    def look() -> str | None:
        listening = (it for it in plant.processes if f"{FLOATING[0]}:" in shell("ss -Hltn", it))
        return next(listening, None)

    return require(within(PATIENCE, look), "no node holds the address")


def revise(plant: Plant, old: str, new: str) -> None:
    """Applies a change of the plant file, and waits until the chain has it."""
    require(plant.edit(old, new), f"`init` refused {new}")
    plant.succeed("apply", FILE, "--reason", "a change")
    search = "log", "--plant", FILE, "--cell", CELL, "--format", "raw"
    require(within(PATIENCE, lambda: "revision" in plant.succeed(*search)), "it isn't logged")
    plant.await_health()


def after_loss(trigger: bool, server: Server, lot: int, lose: Callable[[], object]) -> None:
    """Has a recipe's first setpoint lost in this way, or else confirmed, and goes on to the start."""
    if trigger:
        lose()
    else:
        require(within(PATIENCE, lambda: server.writes(lot, 0)), "the first setpoint failed")
    server.finish(lot)


def judge(oven: Oven, server: Server) -> NoReturn:
    """No lot may have started on a mixed recipe, and lots must go on starting."""
    server.make_lot()
    verdict(oven.mixed_lots(), f"lots on a mixed recipe: {oven.mixed_lots()}")
