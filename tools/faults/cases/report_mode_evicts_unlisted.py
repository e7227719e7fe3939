"""In a cell that only reports, a listed host leaks connections until the port is full.

The right result is that it loses its own, and an unlisted station keeps working.
"""

import resource

from ..case import Expect, require, verdict
from ..modbus import Device, Station, read
from ..plant import DEVICE, PORT, Plant, cell

BUG = 84
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    Device(DEVICE)
    hosts = '"127.0.1.1"' if trigger else '"127.0.1.1", "127.0.1.2"'
    rules = f'[[station]]\nname = "listed"\nhosts = [{hosts}]\n'
    plant = Plant(cell(settings='rules = "report"') + rules).start_all()
    gate = (plant.address("a"), PORT)
    worker = Station(gate, source="127.0.1.2")
    require(worker.ask(read()), "the station is not served")
    leaked = [Station(gate, source="127.0.1.1") for _ in range(1030)]
    require(leaked[-1].ask(read()), "the newest connection is not served")
    answer = worker.ask(read())
    verdict(not answer, f"the unlisted station got {answer!r}")
