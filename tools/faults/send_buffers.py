"""The plant of the cases in which writes wait in their station's TCP, unsent."""

import contextlib
import struct
import time
from datetime import datetime
from typing import NoReturn

from .abandoning import SCREEN, Abandoning
from .case import background, require, shell, verdict
from .modbus import Station, read, write
from .plant import PORT

TIMEOUT = 0.5


def long_write(value: int) -> bytes:
    return struct.pack(">BHHBH", 16, 0, 123, 246, value) + bytes(244)


class Backlogged(Abandoning):
    def __init__(self, rate: str = "", settings: str = "") -> None:
        super().__init__(settings)
        require(self.plant.takes(write(1)), "no write was taken")
        self.sent_by: dict[bytes, float] = {}
        if rate:
            script = f"""ip link set eth0 gso_max_segs 1
                tc qdisc add dev eth0 root tbf rate {rate} burst 1600 limit 1000000
                ip route replace 10.9.0.0/24 dev eth0 congctl cubic"""
            shell(script, SCREEN)

    def pipeline(self) -> Station:
        """A connection whose answers are thrown away."""
        station = Station((self.plant.address("a"), PORT), SCREEN)
        require(station.ask(read()), "a poll got no answer")
        station.sock.settimeout(None)

        def discard() -> None:
            with contextlib.suppress(OSError):
                while station.sock.recv(65536):
                    pass

        background(discard)
        return station

    def send(self, station: Station, pdu: bytes) -> None:
        station.send(pdu)
        self.sent_by[pdu] = time.time()

    def judge_ages(self) -> NoReturn:
        """The log's times are the kernel's, so no stall of this machine can make a write seem old."""
        ran = {it.frame.pdu for it in self.device.receipts}
        lines = {bytes.fromhex(it["pdu"]): it for it in self.plant.log() if "pdu" in it}
        came = {
            pdu: datetime.fromisoformat(it["time"]).timestamp() - it.get("early_ms", 0) / 1000
            for pdu, it in lines.items()
        }
        ages = [came[pdu] - at for pdu, at in self.sent_by.items() if pdu in ran and pdu in came]
        old = sum(it > TIMEOUT for it in ages)
        words = f"{len(ages)} of {len(self.sent_by)} writes ran, and {old} had been given up"
        verdict(old, f"{words}; the oldest came after {max(ages, default=0):.2f} s")
