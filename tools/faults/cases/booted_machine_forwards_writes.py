"""In a retrofit, a node's machine loses power and boots, and other software turns forwarding on
before the node starts (control: it doesn't). A station and the oven still send datagrams there.

The right result is that none passes.
"""

from ..boots import OVEN, cut_power, open_ways, run_boot_unit
from ..case import Expect, verdict
from ..modbus import Device
from ..retrofit import retrofit

BUG, EXPECT = 1326, Expect.SOUND


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    plant.start_all()
    cut_power(plant)
    run_boot_unit(plant)
    ways = open_ways(forwards=trigger)
    verdict(ways, f"datagrams pass unlogged in these ways: {ways}")
