"""The leader is killed under a write, whose retry then waits for its verdict at the head of the
queue. Two stations write just behind it, and time out. One retries a `run_once` command. The
other has a fixed id, and goes on to a value that the rules forbid.

The right result is that the command runs once, and that the forbidden value isn't confirmed.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, verdict, within
from ..forbidden import RULES, allowed_then_forbidden
from ..modbus import Device, read, usual_answer, write
from ..network import plug
from ..plant import NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 1140
EXPECT = Expect.SOUND

DEADLINE, TRANSIT_MAX, TIMEOUT = 2.0, 1.0, 0.9
ORIGINAL, COMMAND = write(1, 5), write(7)


def run(trigger: bool) -> None:
    plug("plc", "10.9.0.10/24")
    device = Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings='run_once = ["holding 0"]\ntimeout_ms = 300')
    top = f"deadline_ms = {DEADLINE * 1000:.0f}"
    plant = Plant(cell(controllers=oven) + RULES, top, on_network=True).start_all()
    time.sleep(2)
    leader = plant.leader()
    near, far = (name for name in "abc" if name != leader)
    retrying, commanding, fixed = plant.station(far), plant.station(near), plant.station(near)
    for _ in range(3):
        is_served = retrying.ask(read(50)) and commanding.ask(read(50))
        require(is_served and fixed.ask(read(50), transaction=0), "a healthy cell took no poll")

    def answer(request: Frame) -> bytes | None:
        if request.pdu != ORIGINAL:
            return usual_answer(request)
        plant.kill(leader)
        return None

    device.answer = answer
    retrying.send(ORIGINAL, transaction=4)
    if trigger:
        time.sleep(DEADLINE + TRANSIT_MAX - 0.05)
        plant.station(far).send(ORIGINAL, transaction=4)
        time.sleep(0.01)
    else:
        # The hold delays the others for as long.
        time.sleep(DEADLINE / 2 + TRANSIT_MAX)

    confirmations: list[bool] = []
    background(lambda: confirmations.append(allowed_then_forbidden(fixed, TIMEOUT)))
    if commanding.ask(COMMAND, TIMEOUT) is None:
        time.sleep(0.5)
        commanding.send(COMMAND)
    time.sleep(DEADLINE)
    require(within(PATIENCE, lambda: confirmations), "the station with a fixed id is stuck")
    runs = device.values().count(7)
    verdict(runs > 1 or confirmations[0], f"{runs} runs; wrongly confirmed: {confirmations[0]}")
