"""A cell has no source address, and its controller's access list admits only node a, which therefore leads
(control: it admits all three). All nodes can ping it. An operator stops a once `status --can-stop a` agrees.

The right result is that the command objects, or else that b and c take the writes.
"""

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..network import plug
from ..patching import gets_a_yes
from ..plant import NETWORK_DEVICE, PATIENCE, Plant

BUG, EXPECT = 4320, Expect.FAULT
IS_LONG = True
LIST = "ip saddr != 10.9.0.1 tcp dport 502 reject with tcp reset"


def run(trigger: bool) -> None:
    plug("oven", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "oven")
    if trigger:
        chain = f"chain input {{ type filter hook input priority 0; {LIST}; }}"
        shell(f"nft 'table inet access {{ {chain}; }}'", "oven")
    plant = Plant(on_network=True).start_all()
    require(plant.takes(write(1), "b"), "the cell took no write with all three nodes")
    if not gets_a_yes(plant, "a"):
        verdict(not trigger, "--can-stop objects")
    plant.stop("a")
    goes_on = plant.takes(write(2), "b", 10 if trigger else PATIENCE)
    verdict(not goes_on, f"a can stop, it says; writes then pass: {goes_on}")
