"""A program on the holder's machine keeps sending to its floating address (control: on another
node's). Only the peers hear that machine ask for it.

The right result is that no node gives the address up.
"""

import contextlib
import time

from ..case import Expect, require, verdict, within
from ..datagrams import bound
from ..modbus import Device
from ..network import plug
from ..plant import NODES, PATIENCE, Plant, cell, controller
from .cut_off_holder_keeps_address import OVEN, holder

BUG, EXPECT = 1388, Expect.SOUND
DEVICE = ("10.9.0.30", 502)


def run(trigger: bool) -> None:
    plug("plc", f"{DEVICE[0]}/24")
    Device(DEVICE, "plc")
    oven = controller(address=DEVICE, settings=f'floating_address = "{OVEN[0]}"')
    plant = Plant(cell(controllers=oven), on_network=True).start_all()
    time.sleep(7)  # The address goes home.
    first = require(within(PATIENCE, holder), "no node holds the address")
    sender = bound(first if trigger else NODES.replace(first, "")[0], ("", 0))
    for _ in range(20):
        with contextlib.suppress(OSError):
            sender.sendto(b"", OVEN)
        time.sleep(0.5)
    gave_up = "gave it back" in str(plant.status())
    verdict(gave_up, f"a sound holder gave the address up: {gave_up}")
