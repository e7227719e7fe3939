"""Four hosts each give a dose twice at a `run_once` address. One resets its connection, one half closes, one
uses UDP, and one has had a reply after 600 ms. (Control: all keep one prompt TCP connection.)

The right result is that `status` names each host whose second dose is held back, with the cause.
"""

import contextlib
import socket
import struct
import time

from ...blackbox.wire import Frame
from ..abandoning import SCREEN
from ..case import Expect, shell, verdict, within
from ..datagrams import bound
from ..modbus import Station, read, receive, usual_answer, write
from ..plant import FILE
from ..repeated_doses import RepeatedDoses

BUG, EXPECT = 4030, Expect.SOUND
SLOW_POLL = read(11)
CAUSES = {
    "10.9.0.31": "its connection was reset",
    "10.9.0.32": "it closed while a request may have been open",
    "10.9.0.33": "it uses UDP",
    "10.9.0.34": "a reply on its connection was late",
}


def answer(request: Frame) -> bytes | None:
    time.sleep(0.6 * (request.pdu == SLOW_POLL))
    return usual_answer(request)


def run(trigger: bool) -> None:
    site = RepeatedDoses("udp_stations = true", "" if trigger else "station_timeout_ms = 5000")
    site.device.answer = answer
    for host in CAUSES:
        shell(f"ip addr add {host}/24 dev eth0", SCREEN)

    def give(host: str, dose: bytes) -> None:
        cause = CAUSES[host] if trigger else ""
        if "UDP" in cause:
            with bound(SCREEN, (host, 0)) as sock:
                sock.sendto(Frame(1, 1, dose).encode(), site.address)
                sock.recv(999)
            return
        station = Station(site.address, SCREEN, host)
        station.ask(read())
        if "late" in cause:
            station.ask(SLOW_POLL)
        with station.sock as sock:
            station.send(dose)
            sock.settimeout(0.5 if trigger else 5)
            if "closed" in cause:
                sock.shutdown(socket.SHUT_WR)
            receive(sock)
            if "reset" in cause:
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def is_named(host: str) -> bool:
        dose = write(next(site.doses))
        for _ in range(2):
            with contextlib.suppress(OSError):
                give(host, dose)
        line = f"{host} can't repeat a run_once command for a minute: {CAUSES[host] * trigger}"
        return within(3, lambda: line in " ".join(site.plant.qgate("status", FILE).stdout.split()))

    named = [it for it in CAUSES if within(20 * trigger, lambda: is_named(it))]  # noqa: B023
    verdict(named != list(CAUSES) * trigger, f"status names {named}")
