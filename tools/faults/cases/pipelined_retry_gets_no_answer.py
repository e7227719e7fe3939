"""A station counts its ids and keeps several writes open. Its node is paused for longer than their
deadline, and the station tries them all again under their own ids as the node wakes.

The right result is that every write which the controller carries out is confirmed.
"""

import contextlib
import time
from signal import SIGCONT, SIGSTOP

from ..case import Expect, require, verdict
from ..modbus import Device, read, receive, write
from ..plant import DEVICE, NODES, Plant

BUG = 482
EXPECT = Expect.SOUND
IDS = range(2, 6)


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant(settings="deadline_ms = 3000").start_all()
    node = max(set(NODES) - {plant.leader()})
    station = plant.station(node)
    require(station.ask(read()), "a poll got no answer")
    plant.signal(node, SIGSTOP)
    if trigger:
        for number in IDS:
            station.send(write(number), number)
        time.sleep(3.5)
    for number in IDS:
        station.send(write(number), number)
    plant.signal(node, SIGCONT)
    confirmed = []
    station.sock.settimeout(5)
    with contextlib.suppress(OSError):
        while True:
            confirmed.append(receive(station.sock).transaction)
    ran = require(device.values(), "no write ran")
    verdict(confirmed != ran, f"the controller ran {ran}, and the station heard of {confirmed}")
