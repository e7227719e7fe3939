"""The plant of the cases on receipts at a `run_once` address. A stall of this machine can spoil any
one round, so each takes a new dose until a round has gone as planned."""

import itertools
from collections.abc import Callable

from .abandoning import Abandoning
from .case import require, within
from .modbus import Address, write
from .plant import PATIENCE, PORT


class RepeatedDoses(Abandoning):
    """Holding register 0 runs once, and stations go to a follower."""

    def __init__(self, settings: str = "", top: str = "") -> None:
        super().__init__(f'run_once = ["holding 0"]\n{settings}', top)
        self.node = max(set(self.plant.nodes) - {self.plant.leader()})
        self.address = (self.plant.address(self.node), PORT)
        self.doses = itertools.count(100)
        require(self.plant.takes(write(1, 5), self.node), "no write was taken")

    def runs(self, dose: int) -> int:
        return self.device.values().count(dose)

    def count_runs(self, stage: Callable[[int], object]) -> int:
        """How often the first dose ran that ran at all, and of which `stage` says that it went as planned."""

        def attempt() -> int:
            dose = next(self.doses)
            return self.runs(dose) if stage(dose) else 0

        return require(within(PATIENCE, attempt), "no round went as planned")

    def can_repeat(self, give: Callable[[Address, int], object], times: int) -> bool:
        """Whether a station that will `give` a dose so many `times` ever has them all run."""

        def attempt() -> bool:
            give(self.address, dose := next(self.doses))
            return self.runs(dose) == times

        return within(20, attempt)
