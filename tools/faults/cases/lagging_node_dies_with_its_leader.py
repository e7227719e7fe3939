"""Node c gets a new disk, and relays 30,000 writes while it copies a long history (control: the copy is
over at once). Every other one gets exception 11, so that their receipts differ. The leader then stops,
and comes back.

The right result is that c keeps running.
"""

from ..case import Expect, require, verdict
from ..catching_up import flood, is_recovering, replace_disk_of_c
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, PORT, Plant, cell, controller

BUG, EXPECT = 4050, Expect.SOUND


def run(trigger: bool) -> None:
    gateway = Device(DEVICE)
    gateway.answer = lambda it: usual_answer(it) if it.unit == 1 else bytes([it.pdu[0] | 0x80, 11])
    plant = Plant(cell(controllers=controller(settings="max_in_flight = 16"))).start_all()
    replace_disk_of_c(plant, is_slow=trigger)
    flood((plant.address("c"), PORT), 30_000, units=2)
    require(not trigger or is_recovering(plant, "c"), "c has caught up")

    stopped = plant.leader() if trigger else "a"
    plant.stop(stopped)
    plant.start(stopped)
    relays = plant.takes(write(9), "c", 20)
    code = plant.processes["c"].poll()
    verdict(code is not None or not relays, f"c's exit code is {code}; it relays writes: {relays}")
