"""One controller that refuses the source address keeps moving the lead, which stops a sound neighbour.

1. A cell with a source address has an oven without ids, and a mixer.
2. The mixer's list of clients begins to drop the source address (control: it drops every host).
3. For 30 s, the oven's station goes on writing.

Right: only the mixer's requests wait, as the manual says.
"""

import time

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..network import plug
from ..plant import NETWORK_DEVICE, Plant, cell, controller
from .one_bad_controller_keeps_moving_the_lead import leaders

BUG = 1504
EXPECT = Expect.SOUND
MIXER = ("10.9.0.11", 502)


def run(trigger: bool) -> None:
    oven = controller(address=NETWORK_DEVICE, settings='match_replies = "order"')
    both = oven + controller("mixer", MIXER, 6002)
    plant = Plant(cell(settings='source_address = "10.9.0.200"', controllers=both), on_network=True)
    for host, address in (("oven", NETWORK_DEVICE), ("mixer", MIXER)):
        plug(host, f"{address[0]}/24")
        Device(address, host)
    plant.start_all()
    time.sleep(3)  # The lead goes home.
    require(plant.takes(write(1)), "no write passed at first")

    before, match = leaders(plant), "ip saddr 10.9.0.200" * trigger
    chain = f"chain i {{ type filter hook input priority 0; {match} drop; }};"
    shell(f"nft 'table ip f {{ {chain} }}'", "mixer")
    station, lost, end = plant.station("b"), 0.0, time.monotonic() + 30
    for value in range(10, 1000):
        if (began := time.monotonic()) > end:
            break
        if station.ask(write(value), 1.5) != write(value):
            station, lost = plant.station("b"), lost + time.monotonic() - began
        time.sleep(0.2)
    moves = leaders(plant) - before
    verdict(
        moves > 3 and lost, f"the lead moved {moves} times, and the oven lost {lost:.0f} of 30 s"
    )
