"""As in `settling_device_loses_polls`, a station with one transaction id and a long timeout polls a
controller that needs half a second after each connection. But the plant file doesn't state that timeout.

The right result is that each poll is answered. In the control the plant file states it.
"""

from ..case import Expect
from .settling_device_loses_polls import stage

BUG, EXPECT = 4340, Expect.FAULT


def run(trigger: bool) -> None:
    stage(True, "" if trigger else "station_timeout_ms = 5000")
