"""The leader holds a floating address, and is stopped while the controller works on a slow write.

The right result is that the station gets its answer before its connection is closed.
"""

import contextlib
import time
from signal import SIGTERM

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read, usual_answer, write
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 464
EXPECT = Expect.SOUND
FLOATING = ("10.9.0.50", 502)
DOSE = write(777)


def run(trigger: bool) -> None:
    stage(stops=trigger, polls=False)


def stage(stops: bool, polls: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device = Device(NETWORK_DEVICE, "plc")
    settings = f'floating_address = "{FLOATING[0]}"\ntimeout_ms = 5000'
    cells = cell(controllers=controller(address=NETWORK_DEVICE, settings=settings))
    plant = Plant(cells, "deadline_ms = 1000", on_network=True).start_all()
    holder = within(PATIENCE, lambda: plant.status()["cells"][0]["addresses"][0]["holder"])
    require(holder, "no node took the address")
    station, reply = Station(FLOATING, FLOOR), None

    def answer(request: Frame) -> bytes | None:
        if request.pdu == DOSE and stops:
            plant.signal(holder, SIGTERM)
            time.sleep(0.25)
            if polls:
                station.send(read())
            time.sleep(0.25)
        return usual_answer(request)

    device.answer = answer
    require(station.ask(write(1)) and station.ask(write(2)), "a healthy cell took no write")
    with contextlib.suppress(OSError):
        reply = station.ask(DOSE, 5)
    require(777 in device.values(), "the write didn't run")
    verdict(not reply, f"the station got {reply!r}")
