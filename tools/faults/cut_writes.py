"""A write of 40 ms, halfway through which a follower's cable is cut."""

import threading
import time

from ..blackbox.wire import Frame
from .abandoning import SCREEN, Abandoning
from .modbus import Station, read, usual_answer
from .network import lose
from .plant import PORT


def connect(site: Abandoning, node: str) -> Station:
    return Station((site.plant.address(node), PORT), SCREEN)


def polling_station(site: Abandoning, node: str, transaction: int) -> Station:
    """A station that has shown that it reuses this id."""
    station = connect(site, node)
    for _ in range(10):
        station.ask(read(), 1, transaction)
        time.sleep(0.05)
    return station


def cut_under(site: Abandoning, pdu: bytes, node: str, seconds: float) -> None:
    """Has the node cut off for so long when the controller first gets this request."""

    def answer(request: Frame) -> bytes | None:
        if request.pdu == pdu:
            site.device.answer = usual_answer
            time.sleep(0.02)
            lose(f'iifname "{node}-eth0"', f'oifname "{node}-eth0"')
            threading.Timer(seconds, lose).start()
            time.sleep(0.02)
        return usual_answer(request)

    site.device.answer = answer
