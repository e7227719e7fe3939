"""After a revision gives a `tls_port` to another controller, its open connections stay with the old one.

1. Port 6802 is the oven's `tls_port` (control: its plain `port`). A station connects and writes.
2. A revision takes that port from the oven and gives it to the mixer. `apply` exits with 0, and a new
   connection to the port reaches the mixer.
3. The first station writes again.

Right: the oven doesn't get that write. A plain connection is closed.
"""

import ssl

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, write
from ..plant import DEVICE, FILE, Plant, cell, controller

BUG = 1503
EXPECT = Expect.SOUND
MIXER = ("127.0.0.11", 5020)
CERTIFICATES = """
openssl req -x509 -newkey rsa:2048 -noenc -days 9 -subj /CN=plant -keyout ca.key -out ca.pem
openssl req -x509 -newkey rsa:2048 -noenc -days 9 -subj /CN=hmi -CA ca.pem -CAkey ca.key \
  -addext basicConstraints=CA:FALSE -keyout - > hmi.pem"""


def run(trigger: bool) -> None:
    def cells(owner: str) -> str:
        def one(name: str, address: tuple[str, int], port: int) -> str:
            if name == owner and not trigger:
                return controller(name, address, 6802)
            return controller(name, address, port, "tls_port = 6802" if name == owner else "")

        return cell(controllers=one("oven", DEVICE, 6001) + one("mixer", MIXER, 6002))

    plant, oven, mixer = Plant(cells("")), Device(DEVICE), Device(MIXER)
    shell(CERTIFICATES, cwd=plant.folder)
    plant.edit("deadline_ms", 'station_ca = "ca.pem"\ndeadline_ms')
    require(plant.edit(cells(""), cells("oven")), "the plant file was refused")
    plant.start_all()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(plant.folder / "hmi.pem")
    values = iter(range(1, 999))

    def writer() -> Station | None:
        station, pdu = plant.station(port=6802), write(next(values))
        if trigger:
            station.sock = context.wrap_socket(station.sock)
        return station if station.ask(pdu, 3) == pdu else None

    first = require(within(60, writer), "no write passed")
    plant.file.write_text(plant.file.read_text().replace(cells("oven"), cells("mixer")))
    plant.succeed("apply", FILE, "--reason", "6802 was meant for the mixer")
    require(within(60, writer) and mixer.values(), "the port doesn't lead to the mixer")
    is_confirmed = first.ask(write(1000), 3) == write(1000)
    figure = (
        f"the oven got {oven.values()} and the mixer {mixer.values()}; confirmed: {is_confirmed}"
    )
    verdict(1000 in oven.values(), figure)
