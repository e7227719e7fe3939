"""An RTU gateway, which passes whatever its line says to its newest connection."""

import contextlib
import socket
from collections.abc import Callable

from .case import background
from .plant import DEVICE


def framed(unit: int, pdu: bytes) -> bytes:
    crc = 0xFFFF
    for byte in (data := bytes([unit]) + pdu):
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0xA001 * (crc & 1)
    return data + crc.to_bytes(2, "little")


def own_answer(pdu: bytes) -> bytes:
    """Each register holds its own address."""
    if pdu[0] != 3:
        return pdu[:5]
    return bytes([3, 2 * pdu[4]]) + pdu[1:3] * pdu[4]


class Gateway:
    def __init__(self, answer: Callable[[bytes], bytes | None] = own_answer) -> None:
        self.answer, self.listener = answer, socket.create_server(DEVICE)
        self.frames: list[bytes] = []
        background(self._accept)

    def _accept(self) -> None:
        while True:
            background(self._serve, self.listener.accept()[0])

    def say(self, pdu: bytes, unit: int = 1) -> None:
        with contextlib.suppress(OSError):
            self.newest.sendall(framed(unit, pdu))

    def _serve(self, sock: socket.socket) -> None:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), sock:
            while frame := sock.recv(300):
                self.newest = sock
                self.frames.append(frame)
                if frame[0] and (pdu := self.answer(frame[1:-2])):
                    self.say(pdu, frame[0])
