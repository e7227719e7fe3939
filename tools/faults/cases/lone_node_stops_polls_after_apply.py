"""During an outage, a revision that gives a controller one more way in stops all its polls.

b and c are down, and a serves polls. A revision gives the oven a `tls_port` (control: another
timeout). Its `port` and its device stay as they are.

Right: `apply` refuses the new port and takes the timeout, and a goes on answering polls.
"""

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, read
from ..plant import DEVICE, FILE, Plant

BUG = 1339
EXPECT = Expect.SOUND
AUTHORITY = "openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=plant -keyout ca.key -out ca.pem"


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant()
    shell(AUTHORITY, cwd=plant.folder)
    plant.edit("deadline_ms", 'station_ca = "ca.pem"\ndeadline_ms')
    plant.start_all().succeed("apply", FILE, "--reason", "the first")
    plant.kill("b")
    plant.kill("c")
    require(within(30, lambda: plant.station().ask(read(), 2)), "the lone node serves no poll")
    plant.edit(
        "port = 6001", f"port = 6001\n{'tls_port = 6802' if trigger else 'timeout_ms = 1500'}"
    )
    is_taken = "1 of 3" in plant.qgate("apply", FILE, "--reason", "more").stdout
    served = bool(within(20, lambda: plant.station().ask(read(), 2)))
    verdict(not served or is_taken == trigger, f"taken: {is_taken}; polls are answered: {served}")
