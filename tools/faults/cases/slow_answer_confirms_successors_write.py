"""An RTU unit that only takes writes acknowledges one (function 16) with exception 5, and confirms it
three seconds later, as the plant file declares. Meanwhile the leader is stopped by plan (not in the
control), and a second station writes a bad value to the same address, which the unit then rejects.

The right result is that the second write isn't confirmed.
"""

import time

from ..case import Expect, require, take_priority, verdict, within
from ..plant import NODES, Plant, cell, controller
from ..serial_line import Gateway, own_answer

BUG = 2320
EXPECT = Expect.SOUND
SETTINGS = """protocol = "rtu-over-tcp"
answers_reads = false
echoes = false
after_exception_5 = "answer"
timeout_ms = 4000"""
SLOW, BAD, GOOD = (bytes([16, 0, 9, 0, 1, 2, 0, value]) for value in (1, 99, 2))


def run(trigger: bool) -> None:
    take_priority()

    def answer(pdu: bytes) -> bytes | None:
        if pdu == SLOW:
            gateway.say(bytes([0x90, 5]))
            time.sleep(3)
        elif pdu == BAD:
            time.sleep(max(0, began + 3.2 - time.monotonic()))
            return bytes([0x90, 3])
        return own_answer(pdu)

    gateway = Gateway(answer)
    plant = Plant(cell(controllers=controller(settings=SETTINGS))).start_all()
    time.sleep(5)
    leader = plant.leader()
    first, second = (plant.station(min(set(NODES) - {leader})) for _ in range(2))
    require(within(30, lambda: second.ask(GOOD, 2)), "the line serves no write")
    began = time.monotonic()
    require(first.ask(SLOW) == bytes([0x90, 5]), "no exception 5")
    if trigger:
        plant.stop(leader)
    time.sleep(max(0, began + 2.4 - time.monotonic()))
    require(time.monotonic() < began + 2.8, "the leader took too long to stop")
    got = second.ask(BAD, 3)
    require(any(BAD in frame for frame in gateway.frames), "the second write was dropped")
    verdict(got == BAD[:5], f"the bad write got {got and got.hex(' ')}")
