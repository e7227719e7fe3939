"""A revision takes a controller off the source address, so its writes wait. A station with a fixed
id times out on one, and goes on to a value that the rules forbid.

The right result is that the late answer isn't passed on, since it would confirm that value.
"""

import time

from ..case import Expect, require, verdict
from ..forbidden import RULES, allowed_then_forbidden
from ..modbus import Device, write
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 1140
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plug("plc", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings="deadline_ms = 1000\ntimeout_ms = 200")
    guarded = cell(settings='source_address = "10.9.0.100"', controllers=oven)
    plant = Plant(guarded + RULES, on_network=True).start_all()
    time.sleep(2)
    station = plant.station()
    require(station.ask(write(1), PATIENCE, transaction=0), "a healthy cell took no write")

    change = "use_source_address = false" if trigger else 'probe = "holding 1"'
    plant.edit("timeout_ms = 200", f"timeout_ms = 200\n{change}")
    plant.succeed("apply", FILE, "--reason", "a change")
    # The writes wait for 2 s.
    time.sleep(1.3)
    is_confirmed = allowed_then_forbidden(station, 0.5)
    verdict(is_confirmed, f"wrongly confirmed: {is_confirmed}")
