"""Two nodes are killed, and other software gives their IPv6 floating address to the last.

The right result is that polls through that address are answered.
"""

import contextlib
import time

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, read, write
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG = 243
EXPECT = Expect.SOUND
FLOATING = "fd00::50"


def is_served() -> bool:
    with contextlib.suppress(OSError):
        return bool(Station((FLOATING, 502), FLOOR).ask(read(), 2))
    return False


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING}"')
    plant = Plant(cell(controllers=oven), on_network=True)
    for number, host in enumerate([*NODES, FLOOR], 1):
        shell(f"ip addr add fd00::{number}/64 dev eth0 nodad", host)
    assign = f"ip addr add {FLOATING}/64 dev eth0 nodad"
    shell(assign, "c")
    plant.start_all()
    require(within(PATIENCE, is_served), "the address was never served")
    # After this write, every node has the record that gives the address to c.
    time.sleep(3)
    require(plant.takes(write(1)), "a healthy cell took no write")
    if trigger:
        plant.kill("b")
    plant.kill("c")
    shell("ip link set eth0 down", "c")
    shell(assign, "a")
    shell("ip neigh flush all", FLOOR)
    serves = within(30, is_served)
    verdict(not serves, f"polls through the address are {'answered' if serves else 'refused'}")
