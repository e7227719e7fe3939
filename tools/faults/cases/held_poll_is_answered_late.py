"""A station that always sends transaction id 0 polls while its controller restarts.

The right result is that this poll gets no answer once the controller is back. The station has given
it up by then, and would take the answer for that of its next poll.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, receive, usual_answer
from ..network import lose
from ..plant import DEVICE, PATIENCE, Plant, cell, controller

BUG = 249
EXPECT = Expect.SOUND


def hang_up(_: Frame) -> bytes | None:
    raise OSError


def run(trigger: bool) -> None:
    device = Device(DEVICE)
    oven = controller(settings="timeout_ms = 10000\nmax_connections = 1")
    plant = Plant(cell(controllers=oven)).start_all()
    station = plant.station()
    require(all(station.ask(read(), transaction=0) for _ in range(2)), "a poll failed")
    if trigger:
        lose(f"tcp dport {DEVICE[1]} tcp flags syn", on_loopback=True)
        device.answer = hang_up
        plant.station().ask(read(7), 0.5)
        device.answer = usual_answer
    station.send(read(1), 0)
    time.sleep(2)
    lose(on_loopback=True)
    require(within(PATIENCE, lambda: plant.station().ask(read(2), 2)), "it never came back")
    station.sock.settimeout(1)
    try:
        receive(station.sock)
    except OSError:
        verdict(not trigger, "the poll gets no answer")
    verdict(trigger, "the poll is answered")
