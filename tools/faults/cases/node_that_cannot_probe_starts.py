"""A node on a network is started without `CAP_NET_RAW`. (Control: the plant file lists its stations
in `unprobed_hosts`.)

The right result is that `doctor` foretells it, and that the node says what it lacks and ends, since
it would drop their writes. In the control it starts, and their writes run.
"""

import os
import time

from ..case import Expect, shell, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, Plant

BUG, EXPECT = 2000, Expect.SOUND
UNPRIVILEGED = "setpriv --bounding-set=-net_raw --inh-caps=-net_raw"


def run(trigger: bool) -> None:
    listed = "" if trigger else 'unprobed_hosts = ["10.9.0.20"]'
    plant = Plant(settings=f"deadline_ms = 1000\n{listed}", on_network=True)
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    doctor = f"{os.environ['QGATE']} doctor {FILE} --node a --data a || true"
    for under, must_fail in [(UNPRIVILEGED, trigger), ("", False)]:
        report = shell(f"{under} {doctor}", "a", plant.folder)
        if any(it.split()[:2] == ["FAIL", "probes"] for it in report.splitlines()) != must_fail:
            verdict(True, report)
    for node in plant.nodes:
        plant.start(node, under=UNPRIVILEGED.split())
    if trigger:
        has_ended = within(10, lambda: plant.processes["a"].poll())
        said = (plant.folder / "a.log").read_text()
        verdict(not (has_ended and "CAP_NET_RAW" in said), f"it said {said[-300:]!r}")
    plant.await_health()
    station = plant.station()
    time.sleep(1)
    verdict(not within(20, lambda: station.ask(write(1), 2)), "its stations are listed")
