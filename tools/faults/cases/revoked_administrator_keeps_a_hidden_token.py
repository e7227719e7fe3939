"""Eve, an administrator, makes herself a second token. In her own copy of `keys/tokens` she changes its
name to `read` (control: she doesn't), and applies that. The owner revokes all that `token list` shows.

The right result is that neither of her tokens works afterwards.
"""

from ..administrators import hire
from ..case import Expect, require, verdict
from ..modbus import Device
from ..plant import DEVICE, FILE, Plant

BUG, EXPECT = 4071, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    eve = hire(plant, "eve")
    spare, tokens = eve.appoint("spare"), eve.laptop / "keys/tokens"
    if trigger:
        tokens.write_text(tokens.read_text().replace('name = "spare"', 'name = "read"'))
    require(eve.qgate("apply", FILE, "--reason", "Tidying").returncode == 0, "Eve can't apply")

    listed = [row.split()[0] for row in plant.succeed("token", "list", FILE).splitlines()[1:]]
    for name in listed:
        plant.succeed("token", "revoke", FILE, name)
    plant.succeed("apply", FILE, "--reason", "Eve has left")
    work = [it.is_admitted() for it in (eve, spare)]
    verdict(any(work), f"`token list` showed {listed}; her tokens then work: {work}")
