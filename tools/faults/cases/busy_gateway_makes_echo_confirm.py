"""After a gateway has turned three connections away, its echo confirms every write.

1. A unit ignores reads (`answers_reads = false`). Its RTU gateway echoes each request, as two-wire
   adapters do, and takes one client: it accepts any other and closes that at its first bytes.
2. The nodes start while the old station is still connected to the gateway (control: it has left).
   It then leaves.
3. A station writes five values through the gate, and the unit rejects each with exception 3.

Right: none of them is confirmed, to the station or in the log.
"""

import contextlib
import socket
import threading
import time

from ..case import Expect, background, require, verdict, within
from ..modbus import write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1500
EXPECT = Expect.SOUND
SETTINGS = 'protocol = "rtu-over-tcp"\nanswers_reads = false\nechoes = true\nmax_connections = 1'
REJECTED = bytes([0x86, 3])


def with_crc(data: bytes) -> bytes:
    crc = 0xFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0xA001 if crc & 1 else crc >> 1
    return data + crc.to_bytes(2, "little")


class Gateway:
    def __init__(self) -> None:
        self.turned_away, self.is_taken = 0, threading.Event()
        self.has_line = True
        self.listener = socket.create_server(DEVICE)
        background(self._accept)

    def _accept(self) -> None:
        while True:
            background(self._serve, self.listener.accept()[0])

    def _serve(self, sock: socket.socket) -> None:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), sock:
            if self.is_taken.is_set():
                self.turned_away += 1
                sock.settimeout(0.1)
                sock.recv(8)
                return
            while frame := sock.recv(8, socket.MSG_WAITALL):
                if not self.has_line:
                    continue
                sock.sendall(frame)
                if frame[1] == 6:
                    time.sleep(0.05)
                    sock.sendall(with_crc(frame[:1] + REJECTED))


def run(trigger: bool) -> None:
    plant, gateway = Plant(cell(controllers=controller(settings=SETTINGS))), Gateway()
    if trigger:
        gateway.is_taken.set()
    for node in plant.nodes:
        plant.start(node)
    plant.leader()
    time.sleep(3)  # The lead goes home.
    if trigger:
        before = gateway.turned_away
        require(within(60, lambda: gateway.turned_away > before + 12), "no node connects")
        gateway.is_taken.clear()
    write_rejected_values(plant)


def write_rejected_values(plant: Plant) -> None:
    plant.await_health()
    station, values = plant.station(), iter(range(1000, 2000))
    require(within(60, lambda: station.ask(write(next(values)), 3)), "no write is answered")
    answers = []
    for value in range(1, 6):
        time.sleep(0.5)
        answers.append((write(value), station.ask(write(value), 3)))
    last = plant.succeed("log", "--plant", "plant.toml").splitlines()[-2]
    confirmed = sum(sent == got for sent, got in answers)
    rejected = sum(got == REJECTED for _, got in answers)
    require(confirmed + rejected, "none of the five was answered")
    verdict(
        confirmed,
        f"of 5 rejected writes, {confirmed} were confirmed and {rejected} got exception 3; log: {last}",
    )
