"""Shows a late answer by a write that can have no answer of its own."""

import struct
import time

from .modbus import Station

RULES = """
[[station]]
name = "all"
hosts = ["10.9.0.20"]
write = ["*/*", "*/oven holding 9 value 0..220"]
"""


def allowed_then_forbidden(station: Station, timeout: float) -> bool:
    """Sets two values under the id 0, and says whether the forbidden one seems confirmed."""
    # The answers to function 16 don't show the value.
    allowed, forbidden = (struct.pack(">BHHBH", 16, 9, 1, 2, value) for value in (100, 999))
    station.ask(allowed, timeout, transaction=0)
    time.sleep(0.5)
    return station.ask(forbidden, timeout, transaction=0) is not None
