"""Modbus TCP frames, and requests whose bytes say who sent them and what the answer must be."""

import fcntl
import socket
import struct
import termios
import time
from dataclasses import dataclass

READ, WRITE_ONE, WRITE_MANY, VENDOR = 3, 6, 16, 65
NO_PATH = 10
HEADER = 7
# Linux's socket option, which Python doesn't name.
SO_TIMESTAMPNS = 35


@dataclass(frozen=True)
class Frame:
    transaction: int
    unit: int
    pdu: bytes

    def encode(self) -> bytes:
        return struct.pack(">HHHB", self.transaction, 0, len(self.pdu) + 1, self.unit) + self.pdu


class Reader:
    """Cuts a socket's bytes into frames, and gives the kernel's time of their receipt."""

    def __init__(self, sock: socket.socket) -> None:
        sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setblocking(False)
        self.sock = sock
        self.buffer = b""

    def unacknowledged(self) -> int:
        """How many of the bytes that were sent the other side has yet to acknowledge."""
        return int(struct.unpack("i", fcntl.ioctl(self.sock, termios.TIOCOUTQ, bytes(4)))[0])

    def read(self) -> tuple[float, list[Frame]]:
        """Raises OSError once the connection has ended."""
        data, extras, _, _ = self.sock.recvmsg(65536, 64)
        if not data:
            raise ConnectionError("closed")
        when = time.time()
        for _, _, stamp in extras:
            seconds, nanoseconds = struct.unpack("qq", stamp)
            when = seconds + nanoseconds / 1e9
        self.buffer += data
        frames = []
        while len(self.buffer) >= 7:
            transaction, _, length, unit = struct.unpack_from(">HHHB", self.buffer)
            if len(self.buffer) < 6 + length:
                break
            frames.append(Frame(transaction, unit, self.buffer[7 : 6 + length]))
            self.buffer = self.buffer[6 + length :]
        return when, frames


def tagged_write(station: int, serial: int) -> bytes:
    """A write that no other equals. Some use a vendor's function, and some are the largest."""
    if serial % 11 == 0:
        return struct.pack(">BBI", VENDOR, station, serial)
    count = 123 if serial % 101 == 0 else 2
    head = struct.pack(">BBBHBI", WRITE_MANY, station, serial % 256, count, 2 * count, serial)
    return head + bytes(2 * count - 4)


def plain_write(station: int, value: int) -> bytes:
    return struct.pack(">BBBH", WRITE_ONE, station, 0, value % 65536)


def poll(station: int, nonce: int) -> bytes:
    return struct.pack(">BBBH", READ, station, nonce % 256, 4)


def malformed(station: int, serial: int) -> bytes:
    good = struct.pack(">BBBHBI", WRITE_MANY, station, 0, 2, 4, serial)
    variants = [
        good[:-1],
        good + b"\0",
        good[:5] + b"\3" + good[6:9],
        good[:3] + bytes(3),
        plain_write(station, serial) + b"\0",
        poll(station, serial) + plain_write(station, serial),
        poll(station, serial)[:3] + b"\0\0",
        b"\0" + good[1:],
        b"\x90" + good[1:],
    ]
    return variants[serial % len(variants)]


def serial_of(pdu: bytes) -> int | None:
    """The serial number of a tagged write."""
    offset = {WRITE_MANY: 6, VENDOR: 2}.get(pdu[0])
    return None if offset is None else int.from_bytes(pdu[offset : offset + 4])


def touch_the_same_registers(one: bytes, other: bytes) -> bool:
    """For polls and tagged writes. A vendor's function may touch any register."""
    if VENDOR in (one[0], other[0]):
        return True
    (start, count), (other_start, other_count) = (
        struct.unpack_from(">xHH", p) for p in (one, other)
    )
    return bool(start < other_start + other_count and other_start < start + count)


def write_answer(pdu: bytes) -> bytes:
    """What a controller answers to a write: now and then an exception."""
    serial = serial_of(pdu)
    if serial is not None and serial % 37 == 0:
        return exception(pdu, 2 + serial % 3)
    return pdu[:1] + pdu[:0:-1] if pdu[0] == VENDOR else pdu[:5]


def exception(pdu: bytes, code: int) -> bytes:
    return bytes([pdu[0] | 0x80, code])


def poll_answer(pdu: bytes, controller: int, newest_serial: int) -> bytes:
    """Names the controller, the poll, and the last write of that station to have arrived."""
    return struct.pack(">BBH2sI", READ, 8, controller, pdu[1:3], newest_serial)
