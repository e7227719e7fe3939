"""Records the requests that cross this machine's interfaces, with the kernel's times."""

import ctypes
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from .layout import Plant
from .wire import SO_TIMESTAMPNS

MODBUS_PORT = 502
# Linux's names, which Python lacks.
ETH_P_ALL, SO_ATTACH_FILTER, SO_RCVBUFFORCE, SOL_PACKET, PACKET_STATISTICS = 3, 26, 33, 263, 6
# Before each packet: its time, whether this machine sent it, and its length.
HEAD = struct.Struct("<d?I")


def request_filter(first_port: int, last_port: int) -> bytes:
    """A classic BPF program that passes IPv4's TCP segments to these ports and to Modbus's own."""
    load_byte, load_header_length, load_port, is_equal, is_at_least, is_above, accept = (
        0x30,
        0xB1,
        0x48,
        0x15,
        0x35,
        0x25,
        0x06,
    )
    program = [
        (load_byte, 0, 0, 0),
        (is_equal, 0, 8, 0x45),
        (load_byte, 0, 0, 9),
        (is_equal, 0, 6, socket.IPPROTO_TCP),
        (load_header_length, 0, 0, 0),
        (load_port, 0, 0, 2),
        (is_equal, 2, 0, MODBUS_PORT),
        (is_at_least, 0, 2, first_port),
        (is_above, 1, 0, last_port),
        (accept, 0, 0, 1 << 18),
        (accept, 0, 0, 0),
    ]
    return b"".join(struct.pack("HBBI", *step) for step in program)


def capture(plant: Plant, path: Path, until: float) -> None:
    """Appends to `path`. A packet socket sees what is sent only after the fence has passed it."""
    controllers = [each for cell in plant.cells.values() for each in cell]
    ports = [port for each in controllers for port in (each.port, each.address[1])]
    code = ctypes.create_string_buffer(request_filter(min(ports), max(ports)))
    sock = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    program = struct.pack("HP", len(code) // 8, ctypes.addressof(code))
    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    sock.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
    sock.setblocking(False)
    with open(path, "ab", buffering=0) as file:
        while time.time() < until:
            batch: list[bytes] = []
            with suppress(BlockingIOError):
                while len(batch) < 10_000:
                    packet, extras, _, (_, _, kind, *_) = sock.recvmsg(1 << 17, 64)
                    if kind in (socket.PACKET_HOST, socket.PACKET_OUTGOING) and matters(packet):
                        seconds, nanoseconds = struct.unpack("qq", extras[0][2])
                        when, is_sent = seconds + nanoseconds / 1e9, kind != socket.PACKET_HOST
                        batch.append(HEAD.pack(when, is_sent, len(packet)) + packet)
            file.write(b"".join(batch))
            time.sleep(0.005)
    _, missed = struct.unpack("II", sock.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
    if missed:
        raise RuntimeError(f"{path} lacks {missed} packets")


def matters(packet: bytes) -> bool:
    """Whether it is a SYN or has a payload. Others may have come before the filter was on."""
    is_tcp = len(packet) >= 40 and packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP
    return is_tcp and bool(packet[33] & 2 or len(packet) > 20 + (packet[32] >> 4) * 4)


def read_capture(path: Path) -> Iterator[tuple[float, bool, bytes]]:
    data, at = path.read_bytes(), 0
    while at < len(data):
        when, is_sent, length = HEAD.unpack_from(data, at)
        at += HEAD.size + length
        yield when, is_sent, data[at - length : at]
