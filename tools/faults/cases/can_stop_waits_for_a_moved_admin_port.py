"""An administrator changes the `admin_port` of each node in turn (control: its `peer_port`), and applies
that. The manual then has the nodes restarted, and its loop asks `status --can-stop` first.

The right result is that the loop gets its yes.
"""

from ..case import Expect, require, verdict
from ..modbus import Device
from ..patching import gets_a_yes
from ..plant import DEVICE, FILE, Plant

BUG, EXPECT = 4073, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    plant.succeed("apply", FILE, "--reason", "First")
    port = "admin_port = 7401" if trigger else "peer_port = 7400"
    # A command asks each node at the port that its files have, so one at a time keeps two in reach.
    for node in plant.nodes:
        old = f'host = "{plant.address(node)}"\npeer_port = 7400\nadmin_port = 7401'
        require(plant.edit(old, old.replace(port, port.replace("74", "75"))), "the edit is refused")
        plant.qgate("apply", FILE, "--reason", "Another port")
        if not gets_a_yes(plant, "a"):
            verdict(True, f"no yes came after the change of {node}")
    verdict(False, "a can stop")
