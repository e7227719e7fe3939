"""In a retrofit, other software turns forwarding on. The oven loses its one server, and the nodes
are stopped and started. A station sends to the oven, and the oven to the server, all by UDP.

The right result is that no such datagram arrives, and that no node starts until forwarding is off,
since after a boot nothing would block it.
"""

import time

from ..case import Expect, require, shell, verdict, within
from ..datagrams import bound, passes
from ..modbus import Device, write
from ..plant import FILE, FLOOR, NODES, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1326, Expect.SOUND
OVEN, SERVER = PLACES["oven"], ("10.9.0.20", 9000)
REACH = 'may_reach = ["10.9.0.20 udp 9000"]'


def run(trigger: bool) -> None:
    plant = retrofit(oven=REACH)
    Device(OVEN, "oven")
    oven, floor = bound("oven", OVEN), bound(FLOOR, SERVER)
    plant.start_all()
    require(within(PATIENCE, lambda: passes(oven, floor)), "the oven never reaches its server")
    # As in the ARP caches of hosts that have just been served.
    for host, other, side in ((FLOOR, OVEN, "eth0"), ("oven", SERVER, "eth1")):
        mac = shell(f"ip -br link show {side}", "a").split()[2]
        shell(f"ip neigh replace {other[0]} lladdr {mac} dev eth0", host)
    for node in NODES:
        shell(f"ip route add {OVEN[0]} dev eth1; sysctl net.ipv4.ip_forward={int(trigger)}", node)

    plant.edit(REACH, "")
    plant.succeed("apply", FILE, "--reason", "no server")
    time.sleep(5)
    faults = {"to a removed server": passes(oven, floor)}
    plant.stop_all()
    faults |= {"to the oven": passes(floor, oven), "from the oven": passes(oven, floor)}
    if trigger:
        plant.start("a")
        log = plant.folder / "a.log"
        faults["after a boot"] = not within(20, lambda: "ip_forward" in log.read_text())
        plant.stop("a")
    for node in NODES:
        shell("sysctl net.ipv4.ip_forward=0", node)
    require(plant.start_all().takes(write(1)), "the cure doesn't work")
    found = [way for way, is_open in faults.items() if is_open]
    verdict(found, f"packets can pass unlogged in these ways: {found}")
