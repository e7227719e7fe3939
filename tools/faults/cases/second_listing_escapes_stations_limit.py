"""A device's second listing escapes a station's limit, though it can no longer escape a `Max`.

One device is listed under two names, and only one has the tag "setpoint" (control: both). A station
with "paint/* tag 'setpoint' ..220" writes 999.9 through the other name.

Right: the write doesn't reach the device, or the files are refused.
"""

from ..case import Expect
from ..plant import DEVICE
from .skipped_row_escapes_stations_limit import attempt

BUG = 1502
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    attempt(DEVICE, "" if trigger else "setpoint,oven,40,int16,0.1\n")
