"""Node a's clock is an hour slow (control: right), and the other two are right. Node a restarts
while it is cut off from them, and they go on serving. The cut ends while stations keep writing
through a. An auditor then searches that time. This is done up to four times.

The right result is that the search has each write that ran, or a note that it may lack some.
"""

import contextlib
import itertools
import time

from ..answers import now
from ..case import Expect, require, verdict
from ..clocks import Clock
from ..modbus import Device, write
from ..network import lose, plug
from ..plant import FILE, NETWORK_DEVICE, Plant

BUG, EXPECT = 4053, Expect.SOUND


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device, values = Device(NETWORK_DEVICE, "plc"), itertools.count(100)
    plant, clock = Plant(settings="", on_network=True).start_all(), Clock(-3600 * trigger)
    require(plant.takes(write(1)), "the cell takes no write")
    pairs = [pair for peer in "bc" for pair in (("a", peer), (peer, "a"))]
    for cut in (5, 5.3, 5.6, 5.9):
        plant.stop("a")
        lose(*(f"iifname {one}-eth0 oifname {other}-eth0" for one, other in pairs))
        plant.start("a", under=clock.under)
        time.sleep(cut)
        start, before, station = now(), len(device.values()), plant.station("a")
        lose()
        for value in itertools.islice(values, 250):
            with contextlib.suppress(OSError):
                station.send(write(value))
            time.sleep(0.02)
        end, ran = now(), require(device.values()[before:], "no write ran after the cut")
        plant.await_health()
        time.sleep(2)
        times = ("--from", start, "--to", end)
        done = plant.qgate("log", "--plant", FILE, "--format", "jsonl", *times)
        missing = [it for it in ran if f'"values":[{it}]' not in done.stdout]
        figures = f"the search lacks {len(missing)} of {len(ran)} writes that ran"
        if missing and done.returncode == 0 and not done.stderr.strip():
            verdict(True, f"{figures}, and has no note")
    verdict(False, f"{figures}, and says {done.stderr.strip()!r}")
