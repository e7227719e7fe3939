"""The node that holds a floating address is stopped while the controller works on a slow write.
The station connects again after any error, and sends the same frame.

The right result is that the write runs once.
"""

import contextlib
import time
from signal import SIGTERM

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, usual_answer, write
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 232
EXPECT = Expect.SOUND
FLOATING = ("10.9.0.50", 502)
DOSE = write(777)


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device = Device(NETWORK_DEVICE, "plc")
    settings = f'floating_address = "{FLOATING[0]}"\ntimeout_ms = 5000'
    cells = cell(controllers=controller(address=NETWORK_DEVICE, settings=settings))
    plant = Plant(cells, "deadline_ms = 400", on_network=True).start_all()
    holder = within(PATIENCE, lambda: plant.status()["cells"][0]["addresses"][0]["holder"])
    require(holder, "no node took the address")

    def answer(request: Frame) -> bytes | None:
        if request.pdu == DOSE and device.values().count(777) == 1:
            plant.signal(holder, SIGTERM)
            time.sleep(1 if trigger else 0)
        return usual_answer(request)

    def dose() -> bytes | None:
        with contextlib.suppress(OSError):
            return Station(FLOATING, FLOOR).ask(DOSE, 5, transaction=3)
        return None

    device.answer = answer
    station = Station(FLOATING, FLOOR)
    require(station.ask(write(1)) and station.ask(write(2)), "a healthy cell took no write")
    require(station.ask(DOSE, 5) or within(PATIENCE, dose), "the write was never confirmed")
    doses = device.values().count(777)
    verdict(doses != 1, f"the write ran {doses} times")
