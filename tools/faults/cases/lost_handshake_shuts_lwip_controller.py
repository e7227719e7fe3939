"""A controller on lwIP starts while the network loses all that it sends. Ten seconds later the network is
sound. The cell has a source address. This needs a C compiler and lwIP.

The right result is that writes go on at once, and not when lwIP next repeats its SYN-ACK, 11 s later.
"""

import subprocess
import time
from pathlib import Path

from ..case import Expect, folder, shell, verdict
from ..modbus import write
from ..network import lose
from ..plant import NETWORK_DEVICE, NODES, Plant, cell, controller

BUG = 1385
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    source = Path(__file__).parents[3] / "crates/qgate/tests/field/clients/lwip_controller.c"
    program = folder() / "lwip"
    shell(f"cc {source} -I/usr/include/lwip -llwip -o {program}")
    oven = controller(address=NETWORK_DEVICE)
    plant = Plant(cell(settings='source_address = "10.9.0.100"', controllers=oven), on_network=True)
    shell("ip tuntap add plc mode tap; ip link set plc up master front")
    for node in NODES:
        plant.start(node)
    plant.leader()
    time.sleep(3)  # The leader takes the source address.
    lose(*[f"ip saddr {NETWORK_DEVICE[0]}"] * trigger)
    subprocess.Popen([program, "plc", NETWORK_DEVICE[0], "4"], stdout=subprocess.DEVNULL)
    time.sleep(10.5)
    lose()
    began = time.monotonic()
    is_served = plant.takes(write(1), seconds=8)
    verdict(not is_served, f"served: {is_served}, after {time.monotonic() - began:.1f} s")
