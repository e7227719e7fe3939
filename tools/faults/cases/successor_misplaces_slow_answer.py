"""An RTU unit acknowledges a slow write (function 16) with exception 5. The leader is stopped by plan
(not in the control), and then the others are restarted in turn. Eight seconds later, a station writes
a bad value to the same address. If that reaches the unit, it first confirms the slow write, and then
rejects the new one.

The right result is that the write is dropped as `undeclared`, and that `status` names the setting.
Once that is applied, writes run again.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import read
from ..plant import FILE, NODES, Plant, cell, controller
from ..serial_line import Gateway, own_answer

BUG = 1309
EXPECT = Expect.SOUND
RTU = 'protocol = "rtu-over-tcp"'
SLOW, BAD, GOOD = (bytes([16, 0, 9, 0, 1, 2, 0, value]) for value in (1, 99, 2))


def run(trigger: bool) -> None:
    def answer(pdu: bytes) -> bytes:
        if pdu == BAD:
            gateway.say(own_answer(SLOW))
            time.sleep(0.02)
        return {SLOW: bytes([0x90, 5]), BAD: bytes([0x90, 3])}.get(pdu) or own_answer(pdu)

    gateway = Gateway(answer)
    plant = Plant(cell(controllers=controller(settings=RTU))).start_all()
    time.sleep(5)
    leader = plant.leader()
    first, second = (plant.station(min(set(NODES) - {leader})) for _ in range(2))
    require(within(30, lambda: second.ask(read(20), 2)), "the line serves no poll")
    require(first.ask(SLOW) == bytes([0x90, 5]), "no exception 5")
    if trigger:
        for node in [leader, *sorted(set(NODES) - {leader})]:
            plant.stop(node)
            plant.start(node)
            require(within(60, plant.is_healthy), "a node didn't return")
        second = plant.station()
    for _ in range(8):
        time.sleep(1)
        second.ask(read(20), 1)
    got = second.ask(BAD, 3)
    reason = plant.log()[-1].get("reason")
    is_named = "after_exception_5" in plant.qgate("status", FILE).stdout
    require(plant.edit(RTU, f'{RTU}\nafter_exception_5 = "nothing"'), "the setting was refused")
    plant.succeed("apply", FILE, "--reason", "declared")
    runs = within(30, lambda: plant.station().ask(GOOD, 2) == GOOD[:5])
    verdict(
        got or reason != "undeclared" or not is_named or not runs,
        f"the bad write got {got and got.hex(' ')} ({reason}); named: {is_named}; mended: {runs}",
    )
