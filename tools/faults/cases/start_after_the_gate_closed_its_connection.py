"""A batch server keeps a TLS connection to a floating address. The holder is stopped by plan, and closes
it. The next recipe's first setpoint is lost in that connection, and the server goes on by a new one.

The right result is that no lot starts on a mixed recipe. The control stops no node.
"""

import ssl

from ..case import Expect, folder, shell
from ..recipes import (
    FLOATING,
    FLOATS,
    INTERLOCK,
    Oven,
    Server,
    after_loss,
    holder,
    judge,
    oven_cell,
)

BUG = 4033
EXPECT = Expect.SOUND
STATION = '[[station]]\nname = "batch"\nrole = "batch"\nwrite = ["*/*"]\n'
CERTIFICATES = """new="openssl req -x509 -newkey rsa:2048 -noenc -days 9"
$new -subj /CN=plant -addext keyUsage=critical,keyCertSign,cRLSign -keyout ca.key -out ca.pem
$new -subj /CN=batch -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -keyout - \
  -addext extendedKeyUsage=clientAuth -addext 1.3.6.1.4.1.50316.802.1=ASN1:UTF8String:batch > batch.pem"""


def run(trigger: bool) -> None:
    shell(CERTIFICATES, cwd=(keys := folder()))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(keys / "batch.pem")
    plant = oven_cell(
        f"{FLOATS}{INTERLOCK}tls_port = 6802\n", STATION, f'station_ca = "{keys}/ca.pem"'
    )
    oven = Oven()
    plant.start_all()
    server = Server((FLOATING[0], 802), tls=context)
    server.make_lot()

    def stop() -> None:
        plant.stop(holder(plant))
        server.writes(1, 0)

    after_loss(trigger, server, 1, stop)
    judge(oven, server)
