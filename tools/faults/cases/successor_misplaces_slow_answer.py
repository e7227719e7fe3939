"""An RTU unit acknowledges a slow write (function 16) with exception 5. The leader is stopped by plan
(not in the control). Eight seconds later, a station writes a bad value to the same address. The unit
first confirms the slow write, and then rejects the new one.

The right result is that the rejected write isn't confirmed.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import read
from ..plant import NODES, Plant, cell, controller
from ..serial_line import Gateway, own_answer

BUG = 1309
EXPECT = Expect.SOUND
SLOW, BAD = (bytes([16, 0, 9, 0, 1, 2, 0, value]) for value in (1, 99))


def run(trigger: bool) -> None:
    def answer(pdu: bytes) -> bytes:
        if pdu == BAD:
            gateway.say(own_answer(SLOW))
            time.sleep(0.02)
        return {SLOW: bytes([0x90, 5]), BAD: bytes([0x90, 3])}.get(pdu) or own_answer(pdu)

    gateway = Gateway(answer)
    plant = Plant(cell(controllers=controller(settings='protocol = "rtu-over-tcp"'))).start_all()
    time.sleep(5)
    leader = plant.leader()
    first, second = (plant.station(min(set(NODES) - {leader})) for _ in range(2))
    require(within(30, lambda: second.ask(read(20), 2)), "the line serves no poll")
    require(first.ask(SLOW) == bytes([0x90, 5]), "no exception 5")
    if trigger:
        plant.stop(leader)
    for _ in range(8):
        time.sleep(1)
        second.ask(read(20), 1)
    got = second.ask(BAD, 3)
    require(any(BAD in it for it in gateway.frames), "the second write wasn't sent")
    time.sleep(1)
    print(plant.qgate("log", "--plant", "plant.toml").stdout.splitlines()[-1])
    verdict(got == BAD[:5], f"the rejected write got {got and got.hex(' ')}")
