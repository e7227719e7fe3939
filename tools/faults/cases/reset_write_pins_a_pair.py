"""A host name lists a redundant pair, and the cell has a source address. The active unit turns into the
standby, which answers all with a reset (control: it first closes its connection).

The right result is that writes go on at the other unit.
"""

import itertools
import os
import socket
import time

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import Plant, cell, controller

BUG, EXPECT = 1622, Expect.SOUND
UNITS = {"first": "10.9.0.10", "second": "10.9.0.11"}


def run(trigger: bool) -> None:
    pair = controller(address=("pair.test", 502))
    plant = Plant(cell(settings='source_address = "10.9.0.200"', controllers=pair), on_network=True)
    hosts = plant.folder / "hosts"
    hosts.write_text("".join(f"{address} pair.test\n" for address in UNITS.values()))
    shell(f"mount --bind {hosts} /etc/hosts")
    os.environ["RESOLV_MULTI"] = "on"
    for unit, address in UNITS.items():
        plug(unit, f"{address}/24")
    first, values = Device((UNITS["first"], 502), "first"), itertools.count(2)
    plant.start_all()
    require(within(60, lambda: plant.leader() == "a"), "the lead didn't go home")
    require(plant.takes(write(1)), "no write passed at first")

    if not trigger:
        first.listener.shutdown(socket.SHUT_RDWR)
        first.receipts[-1].connection.shutdown(socket.SHUT_RDWR)
        time.sleep(0.5)
    rule = "type filter hook input priority 0; tcp dport 502 reject with tcp reset;"
    shell(f"nft 'table ip f {{ chain i {{ {rule} }}; }}'", "first")
    Device((UNITS["second"], 502), "second")
    is_served = within(20, lambda: plant.station().ask(write(next(values)), 1))
    verdict(not is_served, f"the other unit got a write within 20 s: {bool(is_served)}")
