"""The link between a and b is cut, so that c joins them. The cell is then to move from c to d.

The right result is that the move is refused before c leaves, so that the lead stays where it is.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..network import lose, plug
from ..plant import CELL, FILE, NETWORK_DEVICE, PATIENCE, Plant

BUG = 119
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    plant = Plant(nodes="abcd", on_network=True).start_all()
    require(plant.edit('["a", "b", "c"]', '["a", "b", "d"]'), "the change was refused")
    plant.qgate("apply", FILE, "--reason", "c is old")
    a, b = map(plant.address, "ab")
    lose(f"ip saddr {a} ip daddr {b}", f"ip saddr {b} ip daddr {a}")
    require(within(PATIENCE, lambda: plant.leader() == "c"), "c did not take the lead")

    def terms_after(value: int) -> int:
        require(plant.takes(write(value), "c"), "the cell takes no write")
        return sum(it["event"] == "term" for it in plant.log("--events"))

    before = terms_after(1)
    if trigger:
        require(plant.qgate("move", FILE, "--cell", CELL).returncode, "the cell has moved")
    elections = terms_after(2) - before
    verdict(elections, f"the cell has needed {elections} elections")
