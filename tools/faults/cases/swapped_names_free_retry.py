"""A dose gets no answer. Before its retry, its controller and another exchange their names, and all
three nodes restart.

The right result is that the retry is dropped as a duplicate.
"""

from ..case import Expect
from ..lone_dose import LoneDose
from ..plant import FILE

BUG = 1121
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    dose = LoneDose()
    plant = dose.plant
    plant.edit('"oven"', '"kiln"')
    if trigger:
        plant.edit('"mixer"', '"oven"')
        plant.edit('"kiln"', '"mixer"')
    plant.succeed("apply", FILE, "--reason", "other names")
    dose.await_service()
    plant.stop_all()
    plant.start_all()
    dose.retry()
