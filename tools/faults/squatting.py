"""The plant of the cases in which another device has the cell's floating address."""

import contextlib
from typing import NoReturn

from .case import verdict, within
from .modbus import Device, Station, write
from .network import lose, plug
from .plant import FLOOR, NETWORK_DEVICE, NODES, Plant, cell, controller

USED = ("10.9.0.50", 502)


class UsedAddress:
    """The nodes start while they can reach each other, and perhaps not that device."""

    def __init__(self, is_hidden: bool) -> None:
        plug("plc", f"{NETWORK_DEVICE[0]}/24")
        plug("other", f"{USED[0]}/24")
        self.oven, self.other = Device(NETWORK_DEVICE, "plc"), Device(USED, "other")
        entry = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{USED[0]}"')
        plant = Plant(cell(controllers=entry), on_network=True)
        if is_hidden:
            lose('iifname "other-eth0"', 'oifname "other-eth0"')
        for node in NODES:
            plant.start(node)
        within(60 if is_hidden else 5, plant.is_healthy)

    def judge(self, seconds: float) -> NoReturn:
        """Has one of the device's stations write for that long."""

        def misleads_a_station() -> bool:
            with contextlib.suppress(OSError):
                Station(USED, FLOOR).ask(write(7))
            return bool(self.oven.values())

        within(seconds, misleads_a_station)
        strays = len(self.oven.values())
        verdict(strays, f"the cell's controller got {strays} of the device's writes")
