"""Hosts that send each other datagrams."""

import contextlib
import socket
import time

from .modbus import Address
from .network import inside


def bound(host: str, address: Address) -> socket.socket:
    with inside(host):
        sock = socket.socket(type=socket.SOCK_DGRAM)
    sock.bind(address)
    sock.settimeout(0.5)
    return sock


def passes(sender: socket.socket, receiver: socket.socket, length: int = 50) -> bool:
    sent = str(time.monotonic()).encode().ljust(length)
    with contextlib.suppress(OSError):
        sender.sendto(sent, receiver.getsockname())
        while receiver.recv(65536) != sent:
            pass
        return True
    return False
