"""Two nodes' disks keep stalling. Stations on those nodes send a write, a poll of the same register
and another write together.

The right result is that every poll is answered, since the controller is prompt.
"""

import contextlib
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, folder, shell, take_priority, verdict
from ..modbus import Device, Station, read, receive, write
from ..plant import DEVICE, Plant
from ..pulse import Pulse

BUG = 81
EXPECT = Expect.SOUND
POLLS = 250
# A write may rightly pass a poll that a stall of this machine has kept back for 27 ms.
STALL_MIN, DEADLINE = 0.02, 0.05
# The pulse goes through the nodes, so one that stops serving polls would excuse itself.
EXCUSED_MAX = 50


def listen(station: Station, answered: set[int]) -> None:
    with contextlib.suppress(OSError):
        while True:
            answered.add(receive(station.sock).transaction)


def run(trigger: bool) -> None:
    # After a slow commit, a stall too short to be excused can cost a poll (bug 3372).
    take_priority()
    _device, plant = Device(DEVICE), Plant(settings="")
    disks = [folder() for _ in "bc"]
    plant.start("a")
    for node, disk in zip("bc", disks, strict=True):
        shell(f"truncate -s 400M {disk}.img; mkfs.ext4 -q {disk}.img; mount {disk}.img {disk}")
        plant.start(node, f"{disk}/data")
    plant.await_health()
    stations = {plant.station(node): set[int]() for node in "bc"}
    for station, answered in stations.items():
        background(listen, station, answered)
    pulses, sent_at = [Pulse(plant.station(node)) for node in "bc"], {}
    for disk in disks if trigger else []:
        stall = f"fsfreeze -f {disk}; sleep 0.45; fsfreeze -u {disk}"
        background(shell, f"for _ in $(seq 10); do {stall}; done")
    for poll in range(1, 3 * POLLS, 3):
        frames = [
            Frame(poll - 1, 1, write(1)),
            Frame(poll, 1, read()),
            Frame(poll + 1, 1, write(1)),
        ]
        sent_at[poll] = time.monotonic()
        for station in stations:
            station.sock.sendall(b"".join(frame.encode() for frame in frames))
        time.sleep(0.02)
    time.sleep(4)
    lost = [at for got in stations.values() for poll, at in sent_at.items() if poll not in got]
    excused = sum(
        max(it.longest_gap(at, at + DEADLINE) for it in pulses) >= STALL_MIN for at in lost
    )
    figure = f"{len(lost)} of {2 * POLLS} polls got no answer, {excused} of them in a stall"
    verdict(len(lost) > min(excused, EXCUSED_MAX), figure)
