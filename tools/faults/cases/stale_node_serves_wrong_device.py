"""The leader can't take a revision, since another program has one of its new ports. A first try
exchanges the ports of the oven and the belt, and adds a fan. A second renames the meter, logs one of
its reads, and opens only a UDP port.

The right result is that `apply` refuses the first, so that each port keeps its device on every node.
After the second, the logged read doesn't pass unlogged, and the renamed meter takes writes.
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
    oven, belt, *_others = map(Device, (OVEN, BELT, METER, FAN))
    meter = controller("meter", METER, PORT + 2)
    kept = controller("oven", OVEN, PORT) + controller("belt", BELT, PORT + 1)
    swapped = controller("oven", OVEN, PORT + 1) + controller("belt", BELT, PORT)
    swapped += controller("fan", FAN, PORT + 3)
    plant = Plant(cell(controllers=kept + meter)).start_all()
    plant.succeed("apply", FILE, "--reason", "the first")
    stale = plant.leader()
    with socket.create_server((plant.address(stale), PORT + (3 if trigger else 4))):
        plant.edit(kept, swapped)
        is_taken = plant.qgate("apply", FILE, "--reason", "other ports", "--force").returncode != 2
        for value, node in enumerate(NODES, 1):
            plant.station(node).ask(write(value), wait=5)
    right, wrong = (belt, oven) if is_taken else (oven, belt)
    if not is_taken:
        plant.edit(swapped, kept)
    with socket.socket(type=socket.SOCK_DGRAM) as taken:
        taken.bind((plant.address(stale), PORT + (2 if trigger else 4)))
        plant.edit(meter, controller("gauge", METER, PORT + 2, f"{LOGGED}\nudp_stations = true"))
        plant.qgate("apply", FILE, "--reason", "another name", "--force")
        number = 2 + is_taken
        require(
            within(30, lambda: any(it.get("revision") == number for it in plant.log("--events"))),
            "the chain lacks the revision",
        )
        is_read = plant.station(stale, PORT + 2).ask(read(100), wait=1.5) and trigger
        sound, pdus = min(set(NODES) - {stale}), map(write, range(1, 9999))
        has_gauge = within(20, lambda: plant.station(sound, PORT + 2).ask(next(pdus), wait=1))
    found = {
        "the ports changed without the leader": is_taken and trigger,
        "a write reached the wrong device": bool(wrong.values()),
        "the right device got no write": not right.values(),
        "a logged read passed for a poll": is_read,
        "nobody serves the renamed controller": not has_gauge,
    }
    faults = [what for what, is_so in found.items() if is_so]
    verdict(bool(faults), "; ".join(faults) or "each request went by the chain's revision")
