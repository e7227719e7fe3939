"""A station is 40 ms away, has TCP timestamps, and its connection is kept. While the controller works
on its write, the cable is pulled by which the leading holder reaches its peers. The holder still
confirms the write. Before that confirmation has come, the station sends a poll, which goes to the heir.

The right result is that the station gets only whole, right replies, or a reset. The poll can miss its
moment, so the case takes up to twelve tries. The control pulls no cable.
"""

import contextlib
import threading
import time

from ...blackbox.wire import READ, Frame
from ..case import Expect, require, verdict
from ..kept import Keeping, set_cable
from ..modbus import read, usual_answer, write

BUG, EXPECT = 4019, Expect.FAULT
ONE_WAY = 0.04
POLL, VALUES = read(100, 10), bytes([READ, 20, *range(0xA0, 0xB4)])


def stray_bytes(site: Keeping, setpoint: bytes, trigger: bool) -> bytes | None:
    """What the station gets that is no reply, or None if its write didn't run."""
    cable = f"{site.leading_holder()}-eth0"
    station, is_answered = site.station(), threading.Event()

    def answer(request: Frame) -> bytes | None:
        if request.pdu == setpoint:
            time.sleep(0.006)
            set_cable(cable, not trigger)
            is_answered.set()
        return VALUES if request.pdu == POLL else usual_answer(request)

    site.device.answer, got = answer, b""
    station.sock.settimeout(1.5)
    with contextlib.suppress(OSError), station.sock:
        station.send(setpoint)
        is_answered.wait(2)
        time.sleep(ONE_WAY * 0.6)
        station.send(POLL)
        while more := station.sock.recv(1000):
            got += more
    set_cable(cable, True)
    for back, pdu in enumerate((VALUES, setpoint)):
        got = got.replace(Frame(station.transaction - back, 1, pdu).encode(), b"", 1)
    return got if is_answered.is_set() else None


def run(trigger: bool) -> None:
    site, staged = Keeping("station_timeout_ms = 1500", one_way=ONE_WAY), 0
    for value in range(12 if trigger else 3):
        if stray := stray_bytes(site, write(value, 5), trigger):
            verdict(True, f"in try {value + 1} the station got {stray.hex()}, which is no reply")
        staged += stray is not None
        site.plant.await_health()
    require(staged, "no write reached the controller")
    verdict(False, f"in {staged} tries the station got only replies")
