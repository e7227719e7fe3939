"""An RTU unit misses a write (not in the control), and the leader is stopped by plan. The successor's
first write gets exception 5. Then a station writes a bad value to the same address. If that reaches
the unit, it first confirms the slow write, and then rejects the new one.

The right result is that the bad write is dropped as `undeclared`.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import read
from ..plant import NODES, Plant, cell, controller
from ..serial_line import Gateway, own_answer

BUG = 2321
EXPECT = Expect.SOUND
MISSED, SLOW, BAD = (bytes([16, 0, 9, 0, 1, 2, 0, value]) for value in (0, 1, 99))


def run(trigger: bool) -> None:
    def answer(pdu: bytes) -> bytes | None:
        if pdu == BAD:
            gateway.say(own_answer(SLOW))
            time.sleep(0.02)
        odd = {MISSED: None, SLOW: bytes([0x90, 5]), BAD: bytes([0x90, 3])}
        return odd.get(pdu, own_answer(pdu))

    gateway = Gateway(answer)
    plant = Plant(cell(controllers=controller(settings='protocol = "rtu-over-tcp"'))).start_all()
    time.sleep(5)
    leader = plant.leader()
    first, second = (plant.station(min(set(NODES) - {leader})) for _ in range(2))
    require(within(30, lambda: second.ask(read(20), 2)), "the line serves no poll")
    if trigger:
        require(not first.ask(MISSED, 3), "the missed write was answered")
    plant.stop(leader)
    time.sleep(5)
    require(within(30, lambda: second.ask(read(20), 2)), "the successor serves no poll")
    require(first.ask(SLOW) == bytes([0x90, 5]), "no exception 5")
    time.sleep(1)
    got = second.ask(BAD, 3)
    reason = plant.log()[-1].get("reason")
    verdict(got or reason != "undeclared", f"the bad write got {got and got.hex(' ')} ({reason})")
