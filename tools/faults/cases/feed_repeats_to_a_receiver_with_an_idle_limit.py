"""A TLS receiver stores each batch, which takes it 3 s, and closes without `close_notify`. It drops a
connection that is idle for 3 s (control: for 30 s). The manual asks it to keep one for a second.

The right result is that it gets each line once, and that `feed --once` succeeds.
"""

import contextlib
import socket
import ssl
import time

from ..case import Expect, background, require, shell, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, Plant

BUG = 1337
EXPECT = Expect.SOUND
CERTIFY = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=siem -keyout key "
    "-out siem.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
)


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    shell(CERTIFY, cwd=plant.folder)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(plant.folder / "siem.pem", plant.folder / "key")
    listener, stored = socket.create_server(("127.0.0.1", 6514)), bytearray()

    def serve(sock: socket.socket) -> None:
        sock.settimeout(3 if trigger else 30)
        with contextlib.suppress(OSError), context.wrap_socket(sock, server_side=True) as tls:
            while more := tls.recv(65536):
                stored.extend(more)
            time.sleep(3)

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)
    require(plant.takes(write(77)), "the cell took no write")
    to = ["--to", "tls://127.0.0.1:6514", "--server-ca", "siem.pem"]
    runs = [plant.qgate("feed", FILE, "--state", "state", "--once", *to) for _ in range(3)]
    copies = require(stored.count(b'"values":[77]'), f"nothing came: {runs[0].stderr}")
    codes = [it.returncode for it in runs]
    verdict(copies > 1, f"the write came {copies} times; exits {codes}: {runs[-1].stderr.strip()}")
