"""The oven is guarded throughout each of three times (control: only the last).

1. A node that is cut off runs a file without the oven, and then the right one.
2. The oven gets a new address and then a new name, and a pump gets its first address.
3. It has returned from an absence, during which all three nodes were replaced.

The right result is a report that calls each of those times guarded, but for the pump before it came.
"""

import re
import time
from signal import SIGHUP

from ..bypass import is_guarded_since, now, report
from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..network import lose
from ..plant import CELL, DEVICE, FILE, PATIENCE, Plant, cell, controller

BUG, EXPECT = 1361, Expect.SOUND
ELSEWHERE, SECOND = ("127.0.0.12", 5020), ("127.0.0.11", 5020)
MIXER = controller("mixer", SECOND, 6002)


def run(trigger: bool) -> None:
    for address in (DEVICE, SECOND, ELSEWHERE):
        Device(address)
    plant = Plant(cell(controllers=MIXER + controller()), nodes="abcdef").start_all()
    found = []

    def apply(old: str, new: str) -> None:
        require(plant.edit(old, new), "the change was refused")
        plant.succeed("apply", FILE, "--reason", "a change")

    def begin(node: str = "a") -> str:
        require(plant.takes(write(1), node), "no write")
        time.sleep(1)
        return now()

    def judge(name: str, start: str, node: str = "a") -> None:
        plant.await_health()
        require(plant.takes(write(2), node), "no write")
        # A node's own notes would follow within a second or two.
        if within(4, lambda: not is_guarded_since(plant, start), 1):
            found.append(name)

    if trigger:
        start = begin()
        lose("ip saddr 127.0.0.3", "ip daddr 127.0.0.3", on_loopback=True)
        require(plant.takes(write(3)), "the other two take no write")
        for old, new in ((MIXER + controller(), MIXER), (MIXER, MIXER + controller())):
            require(plant.edit(old, new), "the change was refused")
            plant.signal("c", SIGHUP)
            time.sleep(3)
        lose(on_loopback=True)
        judge("a cut-off node", start)

    plant.succeed("apply", FILE, "--reason", "the first revision")
    oven = controller()
    if trigger:
        start, oven = begin(), controller("kiln", ELSEWHERE)
        apply(controller(), controller(address=ELSEWHERE))
        apply(controller(address=ELSEWHERE), oven)
        judge("a new address and name", start)
        apply(oven, oven + controller("pump", DEVICE, 6003))
        plant.takes(write(4), port=6003)
        if within(4, lambda: re.search("(oven|kiln) was not", report(plant, start)), 1):
            found.append("a former address")

    apply(MIXER + oven, MIXER)
    time.sleep(3)
    require(plant.edit('["a", "b", "c"]', '["d", "e", "f"]'), "the move was refused")
    plant.qgate("apply", FILE, "--reason", "new nodes")
    require(within(PATIENCE, lambda: not plant.qgate("move", FILE, "--cell", CELL).returncode), "")
    apply(MIXER, MIXER + oven)
    judge("new nodes", begin("d"), "d")
    verdict(found, f"a report counts a lapse after these: {found}")
