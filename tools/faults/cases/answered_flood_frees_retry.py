"""A dose gets no answer. Before its retry, a neighbouring controller with a deadline of 10 s answers
40,000 writes.

The right result is that the retry is dropped as a duplicate.
"""

from ..case import Expect
from ..lone_dose import MIXER_PORT, LoneDose
from ..modbus import receive, write

BUG = 1120
EXPECT = Expect.SOUND
WRITES, AT_ONCE = 40_000, 100


def run(trigger: bool) -> None:
    dose = LoneDose(f"max_in_flight = 32\ndeadline_ms = {10_000 if trigger else 1000}")
    station = dose.plant.station(port=MIXER_PORT)
    for first in range(0, WRITES, AT_ONCE):
        for value in range(first, first + AT_ONCE):
            station.send(write(value, 9))
        for _ in range(AT_ONCE):
            receive(station.sock)
    dose.retry()
