"""The holder of a floating address is paused just as the controller gets a write. Its station
makes a connection for each try, always with id 1, and repeats the frame once the holder has woken.

The right result is that the write runs once.
"""

import contextlib
import time
from signal import SIGCONT, SIGSTOP

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read, usual_answer, write
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 312
EXPECT = Expect.SOUND
FLOATING = ("10.9.0.50", 502)
DOSE = write(777)


def ask(pdu: bytes) -> bytes | None:
    with contextlib.suppress(OSError):
        return Station(FLOATING, FLOOR).ask(pdu, 3)
    return None


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device = Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    cells = cell(settings='source_address = "10.9.0.100"', controllers=oven)
    plant = Plant(cells, "deadline_ms = 400", on_network=True).start_all()
    require(within(PATIENCE, lambda: ask(write(1))), "a healthy cell took no write")
    holder = plant.status()["cells"][0]["addresses"][-1]["holder"]

    def answer(request: Frame) -> bytes | None:
        if trigger and request.pdu == DOSE and device.values().count(777) == 1:
            plant.signal(holder, SIGSTOP)
            time.sleep(0.01)
        return usual_answer(request)

    device.answer = answer
    if not ask(DOSE):
        require(within(PATIENCE, lambda: ask(read())), "the address did not move")
        plant.signal(holder, SIGCONT)
        time.sleep(0.5)
        ask(DOSE)
    doses = device.values().count(777)
    require(doses, "the write never ran")
    verdict(doses > 1, f"the write ran {doses} times")
