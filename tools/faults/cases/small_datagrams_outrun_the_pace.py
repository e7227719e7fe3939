"""A laptop may send to the oven's UDP port 161, at a `pass_mbit_s` of 1. For three seconds it sends 4,000
datagrams a second, of 16 bytes each (control: of 1,400).

The right result is that they take no more than that rate on the oven's cable, where writes would wait.
"""

import contextlib
import time

from ..case import Expect, background, require, verdict, within
from ..datagrams import bound, passes
from ..modbus import Device
from ..plant import FLOOR, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 4072, Expect.SOUND
OVEN = PLACES["oven"]
SETTINGS = """pass = [{ udp = 161, stations = ["laptop"] }]
pass_mbit_s = 1
[[station]]
name = "laptop"
hosts = ["10.9.0.20"]
write = ["*/*"]"""


def run(trigger: bool) -> None:
    plant = retrofit(oven=SETTINGS)
    Device(OVEN, "oven")
    oven, laptop = bound("oven", (OVEN[0], 161)), bound(FLOOR, ("10.9.0.20", 0))
    plant.start_all()
    require(within(PATIENCE, lambda: passes(laptop, oven)), "nothing passes")
    sizes = []

    def receive() -> None:
        while True:
            with contextlib.suppress(OSError):
                # With Ethernet's preamble and gap, and the headers of IPv4 and UDP.
                sizes.append(max(84, 66 + len(oven.recv(2000))))

    began = time.monotonic()
    background(receive)
    for count in range(12_000):
        laptop.sendto(bytes(16 if trigger else 1400), oven.getsockname())
        time.sleep(max(0, began + count / 4000 - time.monotonic()))
    require(within(PATIENCE, lambda: sizes), "none has passed")
    mbit_s = 8e-6 * sum(sizes) / (time.monotonic() - began)
    verdict(mbit_s > 1.05, f"they took {mbit_s:.2f} Mbit/s")
