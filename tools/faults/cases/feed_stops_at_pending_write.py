"""One controller hangs under a write, its neighbour confirms five, and `qgate feed --once` runs.

The right result is that the feed delivers those five, or doesn't exit with 0.
"""

from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller
from ..readers import values_in

BUG = 225
EXPECT = Expect.SOUND
BELT = ("127.0.0.11", 5020)


def run(trigger: bool) -> None:
    oven, _ = Device(DEVICE), Device(BELT)
    controllers = controller(settings="timeout_ms = 5000") + controller("belt", BELT, PORT + 1)
    plant = Plant(cell(controllers=controllers)).start_all()
    require(plant.takes(write(9)), "a healthy cell took no write")
    if trigger:
        oven.answer = lambda _: None
    plant.station().ask(write(8), 0.3)
    belt = plant.station(port=PORT + 1)
    require(all(belt.ask(write(value)) for value in range(5)), "the belt took no writes")
    done = plant.qgate("feed", FILE, "--state", "state", "--once")
    missing = set(range(5)) - values_in(done.stdout)
    figure = f"the feed exits with {done.returncode}, and lacks {len(missing)} writes"
    verdict(missing and done.returncode == 0, figure)
