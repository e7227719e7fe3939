"""The holder of a floating address has its cable cut for 0.2 s just as a write's confirmation leaves.
The address moves. The station connects again, polls, and repeats the write once the holder is back.

The right result is that the write runs once.
"""

import contextlib
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read, write
from ..network import cut_at_confirmation, plug
from ..plant import FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 467
EXPECT = Expect.SOUND
FLOATING = ("10.9.0.50", 502)
REGISTER = 41


def ask(*pdus: bytes) -> bytes | None:
    """The answer to the last of these on a new connection."""
    with contextlib.suppress(OSError):
        station = Station(FLOATING, FLOOR)
        return [station.ask(pdu, 2) for pdu in pdus][-1]
    return None


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device = Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    Plant(cell(controllers=oven), "deadline_ms = 100", on_network=True).start_all()
    require(within(PATIENCE, lambda: ask(write(1))), "a healthy cell took no write")
    time.sleep(1)
    if trigger:
        cut_at_confirmation(FLOATING, REGISTER, 200)
    if not ask(read(), write(777, REGISTER)):
        time.sleep(1)
        ask(read(), write(777, REGISTER))
    runs = device.values().count(777)
    verdict(runs > 1, f"the write ran {runs} times")
