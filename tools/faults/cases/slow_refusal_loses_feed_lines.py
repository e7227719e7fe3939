"""A TLS receiver turns the feed down 2 s after each handshake (control: 0.5 s). It discards what has
come, and closes without `close_notify`. Then it is mended.

The right result is that the write reaches it at last.
"""

import contextlib
import socket
import ssl
import time

from ..case import Expect, background, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant
from .feed_repeats_to_a_receiver_with_an_idle_limit import CERTIFY

BUG = 1337
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    refuse(after=2 if trigger else 0.5)


def refuse(after: float, handshake: float = 0) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    shell(CERTIFY, cwd=plant.folder)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(plant.folder / "siem.pem", plant.folder / "key")
    listener, stored, refuses = socket.create_server(("127.0.0.1", 6514)), bytearray(), True

    def serve(sock: socket.socket) -> None:
        time.sleep(handshake)
        with contextlib.suppress(OSError), context.wrap_socket(sock, server_side=True) as tls:
            if is_refused := refuses:
                time.sleep(after)
                tls.settimeout(0.01)
            while more := tls.recv(65536):
                stored.extend(b"" if is_refused else more)

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    require(plant.takes(write(77)), "the cell took no write")
    require(within(20, lambda: plant.log("--outcome", "forwarded")), "it has no outcome")
    feed = ["feed", FILE, "--state", "state", "--once", "--to", "tls://127.0.0.1:6514"]
    first = plant.qgate(*feed, "--server-ca", "siem.pem").returncode
    refuses = False
    plant.succeed(*feed, "--server-ca", "siem.pem")
    copies = stored.count(b'"values":[77]')
    verdict(not copies, f"the refused feed exited with {first}, and the write came {copies} times")
