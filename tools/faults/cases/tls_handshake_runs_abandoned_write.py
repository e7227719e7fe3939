"""A station connects by TLS 1.3 for each write. The segment with its handshake's end and "set 100" is lost,
and so are its repeats for 1 s, while small packets pass. The station gives up after 0.33 s, and another
sets 200. In the control the handshake is over before the loss begins.

The right result is that "set 100" doesn't run, as under 0.5.0.
"""

import contextlib
import ssl
import time

from ...blackbox.wire import Frame
from ..cable import Cable
from ..case import Expect, require, shell, verdict
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import NETWORK_DEVICE, PORT, Plant
from .moved_tls_port_writes_to_former_device import CERTIFICATES

BUG = 1319
EXPECT = Expect.SOUND
SPARED, CUT = 90, 1


def run(trigger: bool) -> None:
    plant = Plant(on_network=True)
    plug("oven", "10.9.0.10/24")
    plug("panel", "10.9.0.21/24")
    device, cable = Device(NETWORK_DEVICE, "oven"), Cable("panel-eth0")
    shell(CERTIFICATES, cwd=plant.folder)
    plant.edit("deadline_ms", 'station_ca = "ca.pem"\ndeadline_ms')
    require(plant.edit(f"port = {PORT}", f"port = {PORT}\ntls_port = 6802"), "the file was refused")
    require(plant.start_all().takes(write(1)), "the cell takes no write")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(plant.folder / "hmi.pem")

    def command(value: int, is_lost: bool) -> float:
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = context.wrap_bio(incoming, outgoing)
        with Station((plant.address("a"), 6802), "panel").sock as sock:
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    tls.do_handshake()
                    break
                sock.sendall(outgoing.read())
                incoming.write(require(sock.recv(65536), "the node closed in the handshake"))
            if not trigger:
                sock.sendall(outgoing.read())
                time.sleep(0.5)
            tls.write(Frame(1, 1, write(value)).encode())
            sent_at = time.time()
            if is_lost:
                cable.delay = lambda it: (
                    None if len(it) > SPARED and time.time() < sent_at + CUT else 0
                )
            sock.sendall(outgoing.read())
            time.sleep(0.33 if is_lost else 1.5)
        return sent_at

    for value in (2, 3, 4):
        command(value, False)
    require(4 in device.values(), "no write passed by TLS")
    sent_at = command(100, True)
    require(plant.station("b").ask(write(200)), "the other station's write failed")
    time.sleep(5)
    late = [round(it.time - sent_at, 2) for it in device.receipts if it.frame.pdu == write(100)]
    verdict(late, f"the controller got {device.values()}; 100 came after {late} s")
