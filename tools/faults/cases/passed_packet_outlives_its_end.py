"""A station's datagram for a passed port waits in its node for the oven's ARP reply. The station's
right is ended, and the chain logs the connection's end. Then the oven answers.

The right result is that the datagram never arrives.
"""

import contextlib

from ..case import Expect, require, shell, verdict, within
from ..datagrams import bound, passes
from ..modbus import Device
from ..network import lose
from ..plant import FILE, FLOOR, NODES, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1348, Expect.SOUND
PORT = (PLACES["oven"][0], 161)
PASS = 'pass = [{ udp = 161, stations = ["laptop"] }]'
LAPTOP = '[[station]]\nname = "laptop"\nhosts = ["10.9.0.20"]'


def run(trigger: bool) -> None:
    plant = retrofit(oven=f"{PASS}\n{LAPTOP}")
    Device(PLACES["oven"], "oven")
    oven, laptop = bound("oven", PORT), bound(FLOOR, ("10.9.0.20", 0))
    plant.start_all()
    require(within(PATIENCE, lambda: passes(laptop, oven)), "nothing passes")
    plant.edit(PASS, "")
    lose('iifname "oven-eth0" ether type arp')
    for node in NODES:
        shell("sysctl net.ipv4.neigh.eth1.mcast_solicit=99; ip neigh flush dev eth1", node)
    if trigger:
        require(not passes(laptop, oven), "the datagram didn't wait")
    plant.succeed("apply", FILE, "--reason", "no laptop")
    require(within(PATIENCE, lambda: "denied" in str(plant.log("--events"))), "it didn't end")
    lose()
    late = b""
    oven.settimeout(5)
    with contextlib.suppress(TimeoutError):
        late = oven.recv(99)
    verdict(late, f"a datagram arrived after the logged end: {bool(late)}")
