"""A station that connects by TLS 1.3, and a cut that begins in its handshake."""

import socket
import ssl

from ..blackbox.wire import Frame
from .abandoning import SCREEN, Abandoning
from .case import folder, require, shell, within
from .cases.moved_tls_port_writes_to_former_device import CERTIFICATES
from .modbus import Station, write
from .plant import PATIENCE

TLS_PORT, TIMEOUT = 6802, 0.5


def certify() -> tuple[ssl.SSLContext, str]:
    """A station's certificate, and the plant file's line for its authority."""
    shell(CERTIFICATES, cwd=(keys := folder()))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(keys / "hmi.pem")
    return context, f'station_ca = "{keys}/ca.pem"'


class SecureStation:
    """It sends the last flight of its handshake together with its first request."""

    def __init__(self, station: Station, context: ssl.SSLContext) -> None:
        self.sock: socket.socket = station.sock
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing)
        while True:
            try:
                self.tls.do_handshake()
                return
            except ssl.SSLWantReadError:
                self.sock.sendall(self.outgoing.read())
                self.incoming.write(require(self.sock.recv(65536), "the handshake failed"))

    def ask(self, pdu: bytes) -> bool:
        self.sock.settimeout(TIMEOUT)
        self.tls.write(Frame(1, 1, pdu).encode())
        self.sock.sendall(self.outgoing.read())
        while True:
            try:
                self.incoming.write(self.sock.recv(65536))
                return bool(self.tls.read())
            except ssl.SSLWantReadError:
                continue
            except OSError:
                return False


class SecureSite(Abandoning):
    def __init__(self, settings: str = "") -> None:
        self.context, authority = certify()
        super().__init__(f"tls_port = {TLS_PORT}\n{settings}", authority)
        require(within(PATIENCE, lambda: self.connect().ask(write(1, 5))), "no write was taken")

    def connect(self) -> SecureStation:
        return SecureStation(Station((self.plant.address("a"), TLS_PORT), SCREEN), self.context)

    def connect_into_cut(self, milliseconds: int, in_handshake: bool) -> SecureStation:
        """The screen's cable is cut for so long, behind the node's flight or behind a first reply."""
        if in_handshake:
            cut_after_next_data(milliseconds)
            return self.connect()
        station = self.connect()
        station.ask(write(1, 5))
        cut_after_next_data(milliseconds)
        station.ask(write(2, 5))
        return station


def cut_after_next_data(milliseconds: int) -> None:
    shell(f"""nft 'flush ruleset; table bridge blip {{
set cut {{ type ifname; flags dynamic,timeout; timeout {milliseconds}ms; }};
set done {{ type ifname; flags dynamic; }};
chain blip {{ type filter hook forward priority 0; iifname @cut drop; oifname @cut drop;
oifname "{SCREEN}-eth0" tcp sport {TLS_PORT} tcp flags psh oifname != @done \
add @cut {{ oifname }} add @done {{ oifname }}; }}; }}'""")
