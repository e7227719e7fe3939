"""The station of `dozing_station_loses_writes` sends the same frame in each job, and the plant file
states that it waits for a second.

The right result is that every write is confirmed.
"""

import itertools

from ..abandoning import Abandoning
from ..case import Expect
from .dozing_station_loses_writes import judge_jobs

BUG, EXPECT = 321, Expect.SOUND


def run(trigger: bool) -> None:
    judge_jobs(Abandoning(top="station_timeout_ms = 1000"), itertools.repeat(2), trigger)
