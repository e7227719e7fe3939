"""A station that has counted 300 ids loses its node as the controller runs its dose. It resends the
frame on a new connection after 12 s, and again after all nodes have restarted.

The right result is one run, and that each resend gets silence and is logged as a duplicate.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, read, usual_answer, write
from ..plant import DEVICE, NODES, Plant

BUG = 1301
EXPECT = Expect.SOUND
DOSE = 7


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    require(plant.takes(write(1)), "the cell takes no write")
    leader = plant.leader()
    own = max(set(NODES) - {leader})

    def answer(request: Frame) -> bytes | None:
        if request.pdu == write(DOSE) and device.values().count(DOSE) == 1:
            plant.kill(own)
        return usual_answer(request)

    def duplicates() -> int:
        return sum(line.get("reason") == "duplicate" for line in plant.log())

    station, device.answer = plant.station(own), answer
    for _ in range(300 if trigger else 3):
        station.ask(read())
    require(not station.ask(write(DOSE), 3) and DOSE in device.values(), "no answer was lost")
    lost_at = time.monotonic()
    time.sleep(12)
    replies = [plant.station(leader).ask(write(DOSE), 2, station.transaction)]
    for node in set(NODES) - {own}:
        plant.kill(node)
    require(plant.start_all().takes(write(2), own), "the cell did not recover")
    replies.append(plant.station(own).ask(write(DOSE), 2, station.transaction))
    require(time.monotonic() < lost_at + 55, "the resend came too late")
    within(10, lambda: duplicates() == len(replies))
    runs = device.values().count(DOSE)
    is_wrong = runs > 1 or any(replies) or duplicates() != len(replies)
    verdict(is_wrong, f"{runs} runs, {duplicates()} duplicates, and the replies {replies}")
