"""The leader can't take a revision, since another program has one of its new ports. The revision
exchanges the ports of the oven and the belt, and renames the meter and logs one of its reads.

The right result is that nothing sent to that node reaches a device that the chain's revision doesn't
give its port, that the logged read doesn't pass unlogged, and that another node takes the lead.
"""

import socket

from ..case import Expect, require, verdict, within
from ..modbus import Device, read, write
from ..plant import DEVICE, FILE, NODES, PORT, Plant, cell, controller

BUG = 1339
EXPECT = Expect.SOUND
OVEN, BELT, METER, FAN = ((DEVICE[0], DEVICE[1] + n) for n in range(4))
LOGGED = 'logged_reads = ["holding 100"]'


def run(trigger: bool) -> None:
    oven, *_others = map(Device, (OVEN, BELT, METER, FAN))
    before = controller("oven", OVEN, PORT) + controller("belt", BELT, PORT + 1)
    before += controller("meter", METER, PORT + 2)
    after = controller("oven", OVEN, PORT + 1) + controller("belt", BELT, PORT)
    after += controller("gauge", METER, PORT + 2, LOGGED) + controller("fan", FAN, PORT + 3)
    plant = Plant(cell(controllers=before)).start_all()
    plant.succeed("apply", FILE, "--reason", "the first")
    stale = plant.leader()
    with socket.create_server((plant.address(stale), PORT + (3 if trigger else 4))):
        plant.edit(before, after)
        plant.qgate("apply", FILE, "--reason", "other ports", "--force")
        require(
            within(30, lambda: any(it.get("revision") == 2 for it in plant.log("--events"))),
            "the chain lacks the revision",
        )
        plant.station(stale).ask(write(7), wait=1.5)
        is_polled = plant.station(stale).ask(read(), wait=1.5) and trigger
        is_read = plant.station(stale, PORT + 2).ask(read(100), wait=1.5) and trigger
        sound = min(set(NODES) - {stale})
        has_fan = within(20, lambda: plant.station(sound, PORT + 3).ask(read(), wait=1))
    found = {
        "the oven got the belt's write": 7 in oven.values(),
        "the oven answered the belt's poll": is_polled,
        "a logged read passed for a poll": is_read,
        "nobody serves the new controller": not has_fan,
    }
    faults = [what for what, is_so in found.items() if is_so]
    verdict(bool(faults), "; ".join(faults) or "each request went by the chain's revision")
