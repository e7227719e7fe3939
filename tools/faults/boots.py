"""A node's machine that boots, in a retrofit, while hosts still send their datagrams to it."""

import os
import shlex
from pathlib import Path

from .case import require, shell, within
from .datagrams import bound, passes
from .plant import FLOOR, Plant
from .retrofit import PLACES

OVEN, SERVER = PLACES["oven"], ("10.9.0.20", 9000)
UNIT = Path(__file__).resolve().parents[2] / "packaging/qgate-boot.service"


def cut_power(plant: Plant) -> None:
    """Kills node a, and takes all its settings out of the kernel."""
    plant.kill("a")
    for table in range(183, 189):
        shell(
            f"while ip rule del table {table}; do :; done; ip route flush table {table} || :", "a"
        )
    shell(f"ip address flush dev lo to {OVEN[0]}; nft flush ruleset; ip xfrm policy flush", "a")
    require(len(shell("ip rule", "a").splitlines()) == 3, "a rule is left")


def run_boot_unit(plant: Plant) -> None:
    """Does as systemd would, with the interfaces down and only the unit's capability."""
    unit = dict(it.split("=", 1) for it in UNIT.read_text().splitlines() if "=" in it)
    require("network-pre.target" in unit["Before"], "the unit doesn't precede the network")
    command = unit["ExecStart"].replace("/usr/bin/qgate", shlex.quote(os.environ["QGATE"]))
    granted = unit["AmbientCapabilities"].lower().replace("cap_", "+")
    command = f"setpriv --bounding-set -all,{granted} {command}"
    shell("ip link set eth0 down; ip link set eth1 down", "a")
    shell(command.replace("/var/lib/qgate", str(plant.folder)) + " || :", "a")
    shell("ip link set eth0 up; ip link set eth1 up", "a")


def open_ways(forwards: bool) -> list[str]:
    """Sets forwarding as other software would, and says which ways a datagram then passes."""
    oven, floor = bound("oven", OVEN), bound(FLOOR, SERVER)
    for host, other, side in ((FLOOR, OVEN, "eth0"), ("oven", SERVER, "eth1")):
        mac = shell(f"ip -br link show {side}", "a").split()[2]
        shell(f"ip neigh replace {other[0]} lladdr {mac} dev eth0", host)
    shell(f"ip route replace {OVEN[0]} dev eth1; sysctl net.ipv4.ip_forward={int(forwards)}", "a")
    ways = {
        "to the oven": within(3, lambda: passes(floor, oven)),
        "from the oven": within(3, lambda: passes(oven, floor)),
    }
    return [way for way, is_open in ways.items() if is_open]
