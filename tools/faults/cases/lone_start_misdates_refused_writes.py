"""Node a's clock is an hour slow (control: right), and the other two are right. Node a restarts
while it is cut off from them, and they go on serving. It refuses five writes. The cut ends, and the
writes enter the chain. An auditor searches the minute in which they were sent.

The right result is that the search has those writes, or a note that it may lack some.
"""

import time

from ..answers import now
from ..case import Expect, require, verdict, within
from ..clocks import Clock, seconds
from ..modbus import Device, write
from ..network import lose, plug
from ..plant import FILE, NETWORK_DEVICE, PATIENCE, Plant

BUG, EXPECT = 4053, Expect.SOUND
REFUSED = range(100, 105)


def refuse_in_a_cut(trigger: bool) -> tuple[Plant, tuple[str, str], float]:
    """Also returns the time of those writes, and by how many seconds the log misdates them."""
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    plant, clock = Plant(settings="", on_network=True).start_all(), Clock(-3600 * trigger)
    require(plant.takes(write(1)), "the cell takes no write")
    plant.stop("a")
    pairs = [pair for peer in "bc" for pair in (("a", peer), (peer, "a"))]
    lose(*(f"iifname {one}-eth0 oifname {other}-eth0" for one, other in pairs))
    plant.start("a", under=clock.under)
    time.sleep(4)
    start, sent_at, station = now(), time.time(), plant.station("a")
    for value in REFUSED:
        require(not station.ask(write(value), 0.6), "a lone node confirmed a write")
    require(plant.takes(write(2), "b"), "the other two take no write")
    time.sleep(1)
    end = now()
    time.sleep(2)
    lose()

    def logged() -> list[float]:
        return [seconds(it) - sent_at for it in plant.log() if it["values"][0] in REFUSED]

    plant.await_health()
    require(within(PATIENCE, lambda: len(logged()) == len(REFUSED), 1), "they were not logged")
    return plant, (start, end), min(logged())


def run(trigger: bool) -> None:
    plant, (start, end), error = refuse_in_a_cut(trigger)
    is_set = within(PATIENCE, lambda: not trigger or "clock_step" in str(plant.log("--events")), 1)
    require(is_set, "a's clock was not set right")
    done = plant.qgate("log", "--plant", FILE, "--format", "jsonl", "--from", start, "--to", end)
    found = sum(f'"values":[{it}]' in done.stdout for it in REFUSED)
    is_silent = done.returncode == 0 and not done.stderr.strip()
    figures = f"dated {error:.0f} s off; the search has {found} of {len(REFUSED)}"
    verdict(found < len(REFUSED) and is_silent, f"{figures}, and says {done.stderr.strip()!r}")
