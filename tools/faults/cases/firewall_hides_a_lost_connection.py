"""Each node has the usual stateful firewall, which drops invalid packets. A station connects to a floating
address while the cell's home is down. The home returns, and takes the address and the connection by plan.
Later it loses power, and the address goes back to the node that saw the connection open.

The right result is that the station's connection is reset or answered so that the station
can go on. The control has no firewall.
"""

import time

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, read, receive
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG, EXPECT = 4018, Expect.SOUND
FLOATING = ("10.9.0.50", 502)
WATCH = 20
FIREWALL = """nft 'table inet firewall { chain input { type filter hook input priority 0;
ct state established,related accept; ct state invalid drop; }; }'"""


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    plant = Plant(cell(controllers=oven), on_network=True)
    for node in NODES * trigger:
        shell(FIREWALL, node)
    plant.start_all()

    def holder(but: str | None = None) -> str | None:
        node = plant.status()["cells"][0]["addresses"][0]["holder"]
        return None if node == but else node

    home = NODES[0]
    require(within(PATIENCE, lambda: holder() == home), "the address isn't at home")
    plant.stop(home)
    first = require(within(PATIENCE, lambda: holder(but=home)), "the address didn't move")
    station = Station(FLOATING, FLOOR)
    require(station.ask(read()), "the station got no answer")
    plant.start(home)
    require(within(PATIENCE, lambda: holder() == home), "the address didn't go home")
    time.sleep(1)
    require(all(station.ask(read()) for _ in range(3)), "the connection didn't go along")

    shell(f"ip link set {home}-eth0 down")
    plant.kill(home)
    second = require(within(PATIENCE, lambda: holder(but=home)), "the address didn't move")
    require(second == first, "the address went to the third node")
    require(Station(FLOATING, FLOOR).ask(read()), "a new connection got no answer")

    began = time.monotonic()
    station.sock.settimeout(0.5)
    while (waited := time.monotonic() - began) < WATCH:
        try:
            station.send(read())
            receive(station.sock)
            break
        except TimeoutError:
            continue
        except OSError:
            break
    verdict(waited >= WATCH, f"the old connection was silent for {waited:.1f} s")
