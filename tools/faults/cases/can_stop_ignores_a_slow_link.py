"""Node c's packets to and from its peers take a quarter of the deadline each way (control: they are
prompt), which costs nothing while a and b are up. An operator asks whether a can stop.

The right result is that the answer stays no, and in the control that it comes to be yes.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device
from ..network import plug
from ..patching import gets_a_yes
from ..plant import FILE, NETWORK_DEVICE, PATIENCE, Plant
from ..wireless import put_far_from_peers

BUG, EXPECT = 4073, Expect.SOUND


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    plant, delay = Plant(on_network=True), 0.0
    put_far_from_peers("c", lambda: delay)
    plant.start_all()
    if not trigger:
        verdict(not gets_a_yes(plant, "a"), "a sound cell was asked")
    delay = 0.25
    is_named = within(PATIENCE, lambda: "slow to reach" in plant.qgate("status", FILE).stdout)
    require(is_named, "`status` doesn't name c")
    is_yes = gets_a_yes(plant, "a", 20)
    verdict(is_yes, f"a can stop: {is_yes}")
