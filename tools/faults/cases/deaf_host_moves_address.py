"""A host that hears nothing keeps asking for a floating address (control: it hears).

The right result is that no node gives the address up.
"""

from ..case import Expect, verdict
from ..modbus import Device
from ..network import lose
from ..plant import FLOOR
from ..retrofit import retrofit
from .cut_off_holder_keeps_address import OVEN, holder

BUG, EXPECT = 1388, Expect.SOUND


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    plant.start_all()
    if trigger:
        lose(f'oifname "{FLOOR}-eth0"')
    for _ in range(16):
        holder()
    lose()
    plant.await_health()
    gave_up = "gave it back" in str(plant.status())
    verdict(gave_up, f"a sound holder gave the address up: {gave_up}")
