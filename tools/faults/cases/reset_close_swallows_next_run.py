"""A program that counts its ids from 1 writes a recipe of 300 registers and a start command, and then
closes with a reset. A node that it doesn't use is killed under that command, which is confirmed all
the same. The program is then run again.

The right result is that the second start command runs too.
"""

import socket
import struct
import time
from queue import Queue

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, NODES, PATIENCE, Plant

BUG = 474
EXPECT = Expect.SOUND
# A busy kernel can take a second to end a process. The answer waits for that, and must stay prompt.
KILL_SECONDS_MAX = 0.3


def attempt(plant: Plant, device: Device, command: int, trigger: bool) -> None:
    """Comes to a verdict, unless the kill was too slow."""
    leader = plant.leader()
    victim, is_prompt = max(set(NODES) - {leader}), Queue[bool]()

    def answer(request: Frame) -> bytes | None:
        if request.pdu == write(command):
            device.answer, began = usual_answer, time.monotonic()
            if trigger:
                plant.kill(victim)
                time.sleep(0.005)
            is_prompt.put(time.monotonic() - began < KILL_SECONDS_MAX)
        return usual_answer(request)

    def load_recipe() -> bytes | None:
        station = plant.station(leader)
        require(all(station.ask(write(1, it)) for it in range(300)), "a write got no answer")
        reply = station.ask(write(command), 2)
        station.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        station.sock.close()
        return reply

    device.answer = answer
    first = load_recipe()
    if not is_prompt.get(timeout=PATIENCE):
        plant.start(victim)
        plant.await_health()
        return
    require(first, "the first start was not confirmed")
    time.sleep(1)
    reply, runs = load_recipe(), device.values().count(command)
    verdict(runs < 2, f"{runs} of 2 starts ran, and the second got {reply!r}")


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    for command in range(777, 787):
        attempt(plant, device, command, trigger)
    require(False, "no kill was quick enough")
