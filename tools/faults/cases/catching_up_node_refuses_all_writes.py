"""Node c gets a new disk, and relays its stations' writes while it copies a long history (control: the
copy is over at once). Meanwhile the other follower stalls now and then, and each time 500 writes through
c are dropped for want of a quorum. The stalls end, and so does that load.

The right result is that c relays writes again.
"""

import time
from signal import SIGCONT, SIGSTOP

from ..case import Expect, require, verdict
from ..catching_up import is_recovering, replace_disk_of_c
from ..modbus import Device, write
from ..plant import DEVICE, Plant, cell, controller

BUG, EXPECT = 4051, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    cells = cell(controllers=controller(settings="max_in_flight = 16"))
    plant = Plant(cells, "deadline_ms = 500").start_all()
    replace_disk_of_c(plant, is_slow=trigger)
    require(plant.takes(write(1), "c"), "c relays no write")

    for stall in range(6):
        require(plant.takes(write(stall, 1), "a"), "the cell takes no write")
        station, follower = plant.station("c"), "b" if plant.leader() != "b" else "a"
        station.ask(write(stall, 2), 1)
        plant.signal(follower, SIGSTOP)
        for value in range(500):
            station.send(write(value, 100 + stall))
        time.sleep(1)
        plant.signal(follower, SIGCONT)

    require(plant.takes(write(1, 3), "a"), "the cell takes no write")
    relays = plant.takes(write(2, 3), "c", 15)
    require(not trigger or is_recovering(plant, "c"), "c has caught up")
    verdict(not relays, f"c relays writes: {relays}")
