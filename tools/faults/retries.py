"""A command whose answer is lost with the leader, so that its station sends it again."""

import time

from ..blackbox.wire import Frame
from .case import require, verdict, within
from .modbus import Device, read, usual_answer, write
from .plant import DEVICE, NODES, Plant

DOSE = 7
ID = 11


class LostAnswer:
    """The station's node leads, and is killed as the controller carries the command out."""

    def __init__(self, opens_connection: bool) -> None:
        self.device = Device(DEVICE)
        self.device.answer = self._answer
        self.plant = Plant().start_all()
        require(self.plant.takes(write(1)), "a healthy cell took no write")
        self.leader = self.plant.leader()
        self.survivor = max(set(NODES) - {self.leader})
        station = self.plant.station(self.leader)
        if not opens_connection:
            require(station.ask(read(), transaction=ID - 1), "a poll got no answer")
        station.send(write(DOSE), ID)
        require(within(10, lambda: DOSE in self.device.values()), "the command never arrived")
        self.plant.kill(self.leader)
        require(self.plant.takes(write(2), self.survivor), "the cell did not recover")
        time.sleep(1)

    def retry(self, polls_first: bool) -> None:
        """Sends the same frame on a new connection, and gives the verdict."""
        station = self.plant.station(self.survivor)
        if polls_first:
            require(station.ask(read(), transaction=ID + 1), "a poll got no answer")
        station.ask(write(DOSE), 4, ID)
        runs = self.device.values().count(DOSE)
        verdict(runs > 1, f"runs of the command: {runs}")

    def _answer(self, request: Frame) -> bytes | None:
        is_original = request.pdu == write(DOSE) and self.device.values().count(DOSE) == 1
        return None if is_original else usual_answer(request)
