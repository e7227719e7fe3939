"""A node is cut off from its peers, and refuses more writes than it keeps whole. The cell is moved
away from it, and the cut is then mended.

The right result is that the chain has a record or a count for each, as it has without the move.
"""

import time

from ..case import Expect, require
from ..denials import judge_count, pipeline
from ..modbus import Device
from ..network import lose, plug
from ..plant import CELL, FILE, NETWORK_DEVICE, Plant

BUG = 1331
EXPECT = Expect.SOUND
REFUSED = range(1500)


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    plant = Plant(settings="deadline_ms = 500", nodes="abcd", on_network=True).start_all()
    lone, nodes = plant.address("c"), "10.9.0.0/29"
    lose(f"ip saddr {lone} ip daddr {nodes}", f"ip saddr {nodes} ip daddr {lone}")
    pipeline(station := plant.station("c"), REFUSED)
    time.sleep(2)
    station.sock.close()
    if trigger:
        require(plant.edit('["a", "b", "c"]', '["a", "b", "d"]'), "the move was refused")
        plant.qgate("apply", FILE, "--reason", "c has a bad cable")
        plant.succeed("move", FILE, "--cell", CELL)
        plant.qgate("apply", FILE, "--reason", "moved")
    lose()
    judge_count(plant, len(REFUSED))
