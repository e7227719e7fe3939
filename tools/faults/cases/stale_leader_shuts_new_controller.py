"""A leader that missed a revision keeps the lead if the revision only adds a controller.

Another program on the leader's machine has the new controller's port (control: another port).

Right: `apply` changes nothing while that is so, and once it succeeds the new controller is served.
"""

from ..case import Expect, verdict, within
from ..modbus import Device, read
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, NODES, Plant, controller
from ..stale import ask, is_refused_past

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
    fan = controller("fan", FAN, 6004)
    is_refused = is_refused_past(plant, stale, 6004 + (not trigger), oven, oven + fan)
    plant.succeed("apply", FILE, "--reason", "again")
    served = bool(within(45, lambda: ask((sound, 6004), read())))
    verdict(not served or is_refused != trigger, f"refused: {is_refused}; then served: {served}")
