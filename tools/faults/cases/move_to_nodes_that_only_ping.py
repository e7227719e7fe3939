"""`move` to nodes that can ping the cell's controller but not connect to it.

The controller lets only a, b and c reach its Modbus port (control: d, e and f too).

Right: the move stops while the cell still works.
"""

from ..case import Expect, require, shell, verdict
from ..modbus import Device, write
from ..network import plug
from ..plant import CELL, FILE, NETWORK_DEVICE, Plant

BUG = 1359
EXPECT = Expect.SOUND
LIST = """nft 'table ip f { chain i { type filter hook input priority 0;
ip saddr != 10.9.0.1-10.9.0.%d tcp dport 502 drop; }; }'"""


def run(trigger: bool) -> None:
    plant = Plant(nodes="abcdef", on_network=True)
    plug("oven", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "oven")
    shell(LIST % (3 if trigger else 6), "oven")
    require(plant.start_all().takes(write(1)), "no first write")
    plant.edit('["a", "b", "c"]', '["d", "e", "f"]')
    plant.succeed("apply", FILE, "--reason", "new machines")
    code = plant.qgate("move", FILE, "--cell", CELL, timeout=150).returncode
    works = any(plant.takes(write(2 + n), node, 5) for n, node in enumerate("defabc"))
    verdict(not works, f"`move` exited with {code}; the cell takes writes: {works}")
