"""A controller that keeps what it receives, and a station's connection."""

import contextlib
import socket
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass

from ..blackbox.wire import HEADER, READ, WRITE_ONE, Frame
from .case import background
from .network import inside

Address = tuple[str, int]


def write(value: int, register: int = 0) -> bytes:
    return struct.pack(">BHH", WRITE_ONE, register, value)


def read(register: int = 0, count: int = 1) -> bytes:
    return struct.pack(">BHH", READ, register, count)


def receive(sock: socket.socket) -> Frame:
    """The next frame. Raises OSError after a timeout, or once the connection has ended."""

    def take(count: int) -> bytes:
        data = b""
        while len(data) < count:
            if not (more := sock.recv(count - len(data))):
                raise ConnectionError("closed")
            data += more
        return data

    transaction, _, length, unit = struct.unpack(">HHHB", take(HEADER))
    return Frame(transaction, unit, take(length - 1))


def usual_answer(request: Frame) -> bytes | None:
    """Registers that are all zero, or a write's echo."""
    pdu = request.pdu
    return bytes([READ, 2 * pdu[4]]) + bytes(2 * pdu[4]) if pdu[0] == READ else pdu[:5]


@dataclass(frozen=True)
class Receipt:
    time: float
    sender: Address
    frame: Frame
    connection: socket.socket


class Device:
    """A Modbus TCP server. `answer` may be replaced at any time, may wait, and may give None."""

    def __init__(self, address: Address, host: str | None = None) -> None:
        self.receipts: list[Receipt] = []
        self.answer: Callable[[Frame], bytes | None] = usual_answer
        with inside(host):
            self.listener = socket.create_server(address)
        background(self._accept)

    def values(self) -> list[int]:
        """What was written to single registers, in order."""
        pdus = [receipt.frame.pdu for receipt in self.receipts]
        return [int.from_bytes(pdu[3:5], "big") for pdu in pdus if pdu[0] == WRITE_ONE]

    def _accept(self) -> None:
        while True:
            background(self._serve, *self.listener.accept())

    def _serve(self, sock: socket.socket, sender: Address) -> None:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), sock:
            while True:
                request = receive(sock)
                self.receipts.append(Receipt(time.time(), sender, request, sock))
                if (pdu := self.answer(request)) is not None:
                    sock.sendall(Frame(request.transaction, request.unit, pdu).encode())


class Station:
    """One connection. It counts its transaction ids on from 1, unless it is given one."""

    def __init__(self, to: Address, host: str | None = None, source: str = "") -> None:
        self.transaction = 0
        with inside(host):
            self.sock = socket.create_connection(to, timeout=10, source_address=(source, 0))
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def send(self, pdu: bytes, transaction: int | None = None, unit: int = 1) -> None:
        self.transaction = (self.transaction + 1) % 65536 if transaction is None else transaction
        self.sock.sendall(Frame(self.transaction, unit, pdu).encode())

    def ask(
        self, pdu: bytes, wait: float = 10, transaction: int | None = None, unit: int = 1
    ) -> bytes | None:
        """The next answer, or None after a timeout or the connection's end."""
        self.sock.settimeout(wait)
        try:
            self.send(pdu, transaction, unit)
            return receive(self.sock).pdu
        except OSError:
            return None

    def ask_together(self, pdus: list[bytes], transaction: int) -> bytes | None:
        """Sends these in one segment under one id, and returns the next answer like `ask`."""
        self.sock.settimeout(10)
        try:
            self.sock.sendall(b"".join(Frame(transaction, 1, pdu).encode() for pdu in pdus))
            return receive(self.sock).pdu
        except OSError:
            return None
