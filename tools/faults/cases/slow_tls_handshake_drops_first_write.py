"""A small station connects by TLS 1.3 for each write. It takes 0.5 s over its signature, and writes as soon
as the handshake is over.

The right result is that its writes run.
"""

import contextlib
import ssl
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import NETWORK_DEVICE, PORT, Plant
from .moved_tls_port_writes_to_former_device import CERTIFICATES

BUG = 1319
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = Plant(on_network=True)
    plug("oven", "10.9.0.10/24")
    plug("panel", "10.9.0.21/24")
    device = Device(NETWORK_DEVICE, "oven")
    shell(CERTIFICATES, cwd=plant.folder)
    plant.edit("deadline_ms", 'station_ca = "ca.pem"\ndeadline_ms')
    require(plant.edit(f"port = {PORT}", f"port = {PORT}\ntls_port = 6802"), "the file was refused")
    require(plant.start_all().takes(write(1)), "the cell takes no write")
    context, values = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), iter(range(100, 999))
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(plant.folder / "hmi.pem")

    def runs() -> bool:
        incoming, outgoing, value = ssl.MemoryBIO(), ssl.MemoryBIO(), next(values)
        tls = context.wrap_bio(incoming, outgoing)
        with Station((plant.address("a"), 6802), "panel").sock as sock:
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    tls.do_handshake()
                    break
                sock.sendall(outgoing.read())
                incoming.write(require(sock.recv(65536), "the node closed in the handshake"))
            time.sleep(0.5 * trigger)
            tls.write(Frame(1, 1, write(value)).encode())
            sock.sendall(outgoing.read())
            # That is long enough for the node to learn that this machine answers probes.
            time.sleep(1.5)
        return value in device.values()

    is_sound = within(20, lambda: all(runs() for _ in range(4)))
    verdict(not is_sound, f"the controller got {device.values()}")
