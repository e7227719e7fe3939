"""A cell gives up its floating and source addresses, and keeps its controller. One of its machines
is then replaced, gets the files from before that, and may be elected as the leader is lost.

The right result is that it leaves both addresses alone, since another cell may have them by now.
"""

import subprocess
import time

from ..case import Expect, on, require, shell, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG = 280
EXPECT = Expect.SOUND

FLOATING, SOURCE = "10.9.0.50", "10.9.0.51"


def held() -> list[str]:
    """The addresses for which some node answers ARP."""
    shell("ip neighbour flush all", FLOOR)
    for address in (FLOATING, SOURCE):
        subprocess.run([*on(FLOOR), "bash", "-c", f"echo > /dev/udp/{address}/9"], check=True)
    time.sleep(0.2)
    known = [line.split() for line in shell("ip neighbour", FLOOR).splitlines() if "lladdr" in line]
    return sorted({words[0] for words in known} & {FLOATING, SOURCE})


def run(trigger: bool) -> None:
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING}"')
    before = cell(settings=f'source_address = "{SOURCE}"', controllers=oven)
    plant = Plant(before, on_network=True)
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    plant.start_all()
    require(within(PATIENCE, lambda: held() == [FLOATING, SOURCE]), "no node took the addresses")
    addresses = plant.status()["cells"][0]["addresses"]
    stale = next(it["holder"] for it in addresses if it["address"] == FLOATING)
    first = {file: file.read_text() for file in (plant.file, plant.folder / "keys/roster")}

    after = cell(controllers=controller(address=NETWORK_DEVICE))
    require(plant.edit(before, after), "`init` refused to remove the addresses")
    plant.reload()
    require(within(PATIENCE, lambda: not held()), "the addresses outlived the reload")
    plant.kill(stale)
    for file, text in first.items() if trigger else ():
        file.write_text(text)
    plant.start(stale, "new-disk")
    require(plant.takes(write(1), stale), "the new machine took no write")
    time.sleep(1)
    if (leader := plant.leader()) != stale:
        plant.kill(leader)
    require(plant.takes(write(2), stale), "the cell takes no more writes")
    taken = within(3, held)
    verdict(taken, f"the new machine took {taken or 'neither address'}")
