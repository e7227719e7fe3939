"""The followers have reloaded a new source address, and the leader hasn't yet, when its path to
the controller stalls under "set 100". The path later delivers what it held.

The right result is that "set 100" doesn't undo the next leader's "set 200".
"""

import time
from signal import SIGHUP

from ..case import Expect, require, verdict, within
from ..modbus import write
from ..plant import NODES
from ..stalls import Stallable

BUG = 150
EXPECT = Expect.SOUND
OLD, NEW = "10.8.0.100", "10.8.0.101"


def run(trigger: bool) -> None:
    cell = Stallable("deadline_ms = 1000\ntransit_max_ms = 500", f'source_address = "{OLD}"')
    require(cell.plant.edit(OLD, NEW if trigger else OLD), "the new address was refused")
    for node in set(NODES) - {cell.leader}:
        cell.plant.signal(node, SIGHUP)
    time.sleep(1)
    cell.stall()
    cell.station.send(write(100))
    time.sleep(0.3)
    require(cell.plant.takes(write(200), cell.follower), "the cell did not recover")
    cell.resume()
    within(3, lambda: 100 in cell.device.values())
    values = cell.device.values()
    cell.plant.signal(cell.leader, SIGHUP)

    def has_changed() -> bool:
        return (
            cell.plant.takes(write(300), cell.follower)
            and cell.device.receipts[-1].sender[0] == NEW
        )

    require(not trigger or within(30, has_changed), "the cell kept its old address")
    verdict(100 in values[values.index(200) :], f"the controller received {values}")
