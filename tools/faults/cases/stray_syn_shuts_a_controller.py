"""The cable of an lwIP controller loses everything for some seconds, but for one of the leader's
SYNs in the middle (control: that too). The cell has a source address, so each try has one port.

The right result is that the controller is served within 20 of its timeouts after the repair.
"""

import subprocess
import time
from pathlib import Path

from ..case import Expect, require, shell, verdict, within
from ..modbus import write
from ..network import lose
from ..plant import NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG, EXPECT = 1820, Expect.FAULT
CODE = Path(__file__).parents[3] / "crates/qgate/tests/field/clients/lwip_controller.c"
DEVICE, SOURCE = NETWORK_DEVICE[0], "10.9.0.100"
TIMEOUT_MS = 400
ONE_SYN = f"ip saddr {SOURCE} tcp flags == syn limit rate 1/hour burst 1 packets counter accept"


def run(trigger: bool) -> None:
    oven = controller(address=NETWORK_DEVICE, settings=f"timeout_ms = {TIMEOUT_MS}")
    cells = cell(settings=f'source_address = "{SOURCE}"', controllers=oven)
    plant = Plant(cells, f"deadline_ms = {TIMEOUT_MS}", on_network=True)
    shell(f"cc {CODE} -I/usr/include/lwip -llwip -o lwip", cwd=plant.folder)
    shell("ip tuntap add plc mode tap; ip link set plc up master front")
    program = [str(plant.folder / "lwip"), "plc", DEVICE, "4"]
    device = subprocess.Popen(program, stdout=subprocess.DEVNULL)
    require(plant.start_all().takes(write(1)), "no first write")
    time.sleep(6)
    lose(f"ip saddr {DEVICE}", f"ip daddr {DEVICE}")
    plant.takes(write(2), seconds=0.1)
    # It starts again, so that it has no old connection.
    device.kill()
    device.wait()
    subprocess.Popen(program, stdout=subprocess.DEVNULL)
    time.sleep(3)
    if trigger:
        shell(f"nft insert rule bridge faults lose {ONE_SYN}")
        require(
            within(PATIENCE, lambda: "counter packets 1" in shell("nft list ruleset")), "no SYN"
        )
    # lwIP repeats its answer after 3, 9 and 21 s.
    time.sleep(10.5)
    lose()
    is_served = plant.takes(write(3), seconds=20 * TIMEOUT_MS / 1000)
    verdict(not is_served, f"it is served in time: {is_served}")
