"""Three nodes without `CAP_NET_RAW` serve a station that `unprobed_hosts` lists. An administrator applies
a file without that line (control: a harmless change), at last with `--force`. The nodes then restart.

The right result is that `apply` refuses the revision, and that the nodes start and take writes.
"""

from ..case import Expect, verdict
from ..modbus import Device, write
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, NODES, Plant

BUG, EXPECT = 4074, Expect.SOUND
UNPRIVILEGED = ["setpriv", "--bounding-set=-net_raw", "--inh-caps=-net_raw"]
LISTED = 'unprobed_hosts = ["10.9.0.20"]'


def run(trigger: bool) -> None:
    plant = Plant(settings=f"deadline_ms = 1000\n{LISTED}", on_network=True)
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")

    def start() -> None:
        for node in NODES:
            plant.start(node, under=UNPRIVILEGED)

    start()
    plant.await_health()
    plant.succeed("apply", FILE, "--reason", "First")
    # The nodes share this key folder, and would take its revision for a bundle.
    first = (revision := plant.folder / "keys/revision").read_bytes()
    plant.edit(LISTED, "" if trigger else f"{LISTED}\ntransit_max_ms = 900")
    is_refused = plant.qgate("apply", FILE, "--reason", "Second").returncode == 2
    plant.qgate("apply", FILE, "--reason", "Second", "--force")
    revision.write_bytes(first)
    plant.stop_all()
    start()
    goes_on = plant.takes(write(2))
    verdict(is_refused != trigger or not goes_on, f"refused: {is_refused}; writes pass: {goes_on}")
