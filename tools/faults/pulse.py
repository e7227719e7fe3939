"""Measures the stalls of this machine, so that a case can tell them from a fault."""

import time
from itertools import pairwise

from .case import background
from .modbus import Station, read


class Pulse:
    """Keeps polling on a connection of its own. A gap between two answers shows a stall of the
    station's node, the leader, the controller or this process."""

    def __init__(self, station: Station) -> None:
        self.answers = [time.monotonic()]
        background(self._poll, station)

    def longest_gap(self, start: float, end: float) -> float:
        """Among those that overlap this time."""
        gaps = pairwise([*self.answers, time.monotonic()])
        return max((b - a for a, b in gaps if a <= end and start <= b), default=0)

    def _poll(self, station: Station) -> None:
        while True:
            if station.ask(read(100)):
                self.answers.append(time.monotonic())
            time.sleep(0.005)
