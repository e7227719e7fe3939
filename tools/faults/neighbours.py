"""A cell with a source address, an ordinary controller and a slow one."""

import time
from itertools import pairwise

from ..blackbox.wire import Frame
from .case import background, require, within
from .modbus import Device, Station, usual_answer, write
from .network import plug
from .plant import NETWORK_DEVICE, NODES, Plant, cell, controller

KILN = ("10.9.0.11", 502)
KILN_PORT = 6002


class Neighbours:
    """A station on a follower keeps writing to the oven. The kiln takes 0.2 s for each write."""

    def __init__(self, has_source_address: bool) -> None:
        plug("plc", f"{NETWORK_DEVICE[0]}/24")
        plug("kiln", f"{KILN[0]}/24")
        self.oven, self.kiln = Device(NETWORK_DEVICE, "plc"), Device(KILN, "kiln")
        self.kiln.answer = answer_slowly
        both = controller(address=NETWORK_DEVICE)
        both += controller("kiln", KILN, KILN_PORT, "deadline_ms = 10000")
        source = 'source_address = "10.9.0.100"' if has_source_address else ""
        self.plant = Plant(
            cell(settings=source, controllers=both),
            "deadline_ms = 250\ntransit_max_ms = 250",
            on_network=True,
        ).start_all()
        time.sleep(2)
        self.leader = self.plant.leader()
        self.follower = max(set(NODES) - {self.leader})
        background(keep_writing, self.plant.station(self.follower))
        require(within(10, self.oven.values), "the oven takes no write")

    def start_recipe(self, writes: int) -> None:
        self.recipe = self.plant.station(self.follower, KILN_PORT)
        for value in range(writes):
            self.recipe.send(write(value))
        require(within(10, self.kiln.values, 0.01), "the recipe did not start")

    def longest_gap(self, seconds: float) -> float:
        """Watches the oven's writes for that long."""
        began = time.time()
        time.sleep(seconds)
        writes = [it.time for it in self.oven.receipts if it.frame.pdu[0] == write(0)[0]]
        times = [began, *(at for at in writes if at > began), time.time()]
        return max(later - earlier for earlier, later in pairwise(times))


def answer_slowly(request: Frame) -> bytes | None:
    if request.pdu[0] == write(0)[0]:
        time.sleep(0.2)
    return usual_answer(request)


def keep_writing(station: Station) -> None:
    for value in range(65536):
        station.send(write(value))
        time.sleep(0.1)
