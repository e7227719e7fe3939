"""A dose at a `run_once` address that ran without an answer, in a cell with a second controller."""

import time

from .case import require, verdict
from .modbus import Device, usual_answer, write
from .plant import DEVICE, Plant, cell, controller

MIXER, MIXER_PORT = ("127.0.0.11", 5020), 6002
DOSE = 7
# After a minute, the same command is a new one.
WINDOW = 55


class LoneDose:
    def __init__(self, mixer_settings: str = "") -> None:
        self.oven, self.mixer = Device(DEVICE), Device(MIXER)
        oven = controller(settings='run_once = ["holding 0"]\ntimeout_ms = 300')
        mixer = controller("mixer", MIXER, MIXER_PORT, mixer_settings)
        self.plant = Plant(cell(controllers=oven + mixer)).start_all()
        self.await_service()
        self.oven.answer = lambda it: None if it.pdu == write(DOSE) else usual_answer(it)
        self.sent_at = time.monotonic()
        require(self.plant.station().ask(write(DOSE), 1) is None, "the dose was answered")
        require(DOSE in self.oven.values(), "the dose never ran")

    def await_service(self) -> None:
        require(self.plant.takes(write(1, 5)), "the oven takes no write")

    def retry(self) -> None:
        """Sends the dose again under another id, and gives the verdict."""
        self.await_service()
        self.plant.station().ask(write(DOSE), 2, transaction=9)
        require(time.monotonic() - self.sent_at < WINDOW, "the retry came too late")
        runs = self.oven.values().count(DOSE)
        ends = [it.get("reason") for it in self.plant.log("--register", "0")]
        require(len(ends) == 2, f"the log has {len(ends)} tries")
        verdict(runs > 1 or ends[1] != "duplicate", f"runs: {runs}, the retry's end: {ends[1]}")
