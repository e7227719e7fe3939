"""Each of 60 connections sends a poll, one byte of TCP's urgent data and a write, all in one segment. It gives the
write up, and polls again three seconds later. (Control: there is no urgent byte.)

The right result is that no write runs then.
"""

import contextlib
import socket
import time

from ..abandoning import Abandoning
from ..case import Expect, require, verdict
from ..modbus import read, write

BUG, EXPECT = 4017, Expect.SOUND


def run(trigger: bool) -> None:
    site = Abandoning()
    require(site.plant.takes(write(1)), "no write was taken")
    stations = [site.plant.station() for _ in range(60)]
    for value, station in enumerate(stations, 100):
        require(station.ask(read()), "a poll got no answer")
        station.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        station.send(read())
        if trigger:
            station.sock.send(b"\0", socket.MSG_OOB | socket.MSG_MORE)
        with contextlib.suppress(OSError):
            station.send(write(value))
        station.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        time.sleep(0.01)
    time.sleep(3)
    before = len(site.device.values())
    for station in stations:
        station.ask(read(), 0.1)
        time.sleep(0.01)
    time.sleep(1)
    late = site.device.values()[before:]
    verdict(late, f"{len(late)} writes ran three seconds late")
