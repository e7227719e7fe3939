"""The oven has an IPv6 address behind the nodes. Once they run, other software has one machine
forward IPv6 (control: it doesn't). Its node is killed, and it boots. Its firewall is reloaded
before and after each, and at last its IPsec policies are flushed. A station sends datagrams to the
oven by way of that machine all along.

The right result is that none arrives, and that the node doesn't start again while any interface
forwards, even by `force_forwarding`.
"""

import socket

from ..boots import run_boot_unit
from ..case import Expect, require, shell, verdict, within
from ..datagrams import passes
from ..network import inside, plug
from ..plant import FLOOR, PATIENCE, Plant, cell, controller

BUG, EXPECT = 1326, Expect.SOUND
OVEN = "fd00:2::10"
FORCED = "net.ipv6.conf.eth0.force_forwarding"


def run(trigger: bool) -> None:
    plant = Plant(cell(controllers=controller(address=(f"[{OVEN}]", 502))), on_network=True)
    plug("oven", f"{OVEN}/64 nodad", "isolated")
    for number, node in enumerate(plant.nodes, 1):
        plug(node, f"fd00:2::{number}/64 nodad", "isolated", "eth1")
    shell("sysctl net.ipv6.conf.all.keep_addr_on_down=1", "a")
    shell("ip address add fd00:1::1/64 dev eth0 nodad", "a")
    shell("ip address add fd00:1::20/64 dev eth0 nodad; ip route add default via fd00:1::1", FLOOR)
    with inside("oven"):
        oven = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    with inside(FLOOR):
        floor = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    oven.bind((OVEN, 502))
    oven.settimeout(0.5)

    def arrives(seconds: float = 3) -> bool:
        return bool(within(seconds, lambda: passes(floor, oven)))

    shell("sysctl net.ipv6.conf.all.forwarding=1", "a")
    require(arrives(PATIENCE), "the machine doesn't forward even without a node")
    shell("sysctl net.ipv6.conf.all.forwarding=0", "a")
    plant.start("a")
    require(within(PATIENCE, lambda: ":7401" in shell("ss -ltn", "a")), "the node doesn't start")
    shell(f"sysctl net.ipv6.conf.all.forwarding={int(trigger)}", "a")
    faults = {"while it runs": arrives()}
    shell("nft flush ruleset", "a")
    within(PATIENCE, lambda: OVEN in shell("nft list ruleset", "a"))
    plant.kill("a")
    faults["after a reload and a kill"] = arrives()
    shell("nft flush ruleset", "a")
    faults["after a kill and a reload"] = arrives()
    shell("ip xfrm policy flush", "a")
    require(not trigger or arrives(PATIENCE), "the machine doesn't forward even without blocks")
    run_boot_unit(plant)
    faults["after a boot"] = arrives(6)
    shell("nft flush ruleset", "a")
    faults["after a boot and a reload"] = arrives()
    run_boot_unit(plant)
    shell("ip xfrm policy flush", "a")
    faults["after a boot and a flush of IPsec's policies"] = arrives(6)
    if trigger and shell(f"sysctl --ignore {FORCED}", "a"):
        shell(f"sysctl net.ipv6.conf.all.forwarding=0 {FORCED}=1", "a")
        plant.start("a")
        log = plant.folder / "a.log"
        faults["by a start"] = not within(PATIENCE, lambda: FORCED in log.read_text())
    found = [way for way, is_open in faults.items() if is_open]
    verdict(found, f"packets can pass unlogged in these ways: {found}")
