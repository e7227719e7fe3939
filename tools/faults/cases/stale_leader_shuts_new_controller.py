"""A leader that missed a revision keeps the lead if the revision only adds a controller.

Another program on the leader's machine has the new controller's port (control: another port).

Right: the two nodes that run the chain's revision serve the new controller.
"""

from ..case import Expect, verdict, within
from ..modbus import Device, read
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, NODES, Plant, controller
from ..stale import apply_past, ask

BUG = 1339
EXPECT = Expect.SOUND
FAN = ("10.9.0.10", 503)


def run(trigger: bool) -> None:
    plant, oven = Plant(on_network=True), controller(address=NETWORK_DEVICE)
    plug("oven", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "oven")
    Device(FAN, "oven")
    plant.start_all().succeed("apply", FILE, "--reason", "the first")
    stale = plant.leader()
    sound = plant.address(min(set(NODES) - {stale}))
    with apply_past(plant, stale, 6004 + (not trigger), oven, oven + controller("fan", FAN, 6004)):
        served = bool(within(45, lambda: ask((sound, 6004), read())))
        verdict(not served, f"the fan is served: {served}; led by {stale}, then {plant.leader()}")
