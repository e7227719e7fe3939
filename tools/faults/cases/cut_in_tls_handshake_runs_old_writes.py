"""A station connects by TLS 1.3 for one dose at a `run_once` address. Its cable is cut just as the node's
flight has passed, so it gives up after 500 ms and closes. Once the cut is over, its TCP repeats the dose. After
every other cut, the station has by then retried on a new connection.

The right result is that no abandoned try runs. In the control the cuts begin behind a first reply.
"""

import time

from ..case import Expect, require, verdict
from ..modbus import write
from ..secure_station import TIMEOUT, SecureSite

BUG, EXPECT = 4015, Expect.SOUND
CUTS_MS = [700, 730, 760, 790, 1550, 1580]


def run(trigger: bool) -> None:
    site, runs = SecureSite('run_once = ["holding 0"]'), {}
    for number, cut in enumerate(CUTS_MS):
        station = site.connect_into_cut(cut, trigger)
        sent_at = time.monotonic()
        is_staged = not station.ask(write(cut)) and cut not in site.device.values()
        station.sock.close()
        time.sleep(max(0, sent_at + max(TIMEOUT, cut / 1000 + 0.01) - time.monotonic()))
        if retries := number % 2:
            site.connect().ask(write(cut))
        time.sleep(2)
        if is_staged:
            runs[cut] = site.device.values().count(cut) - retries
    require(runs, "each dose passed its cut")
    verdict(max(runs.values()) > 0, f"runs of the abandoned tries, by their cuts: {runs}")
