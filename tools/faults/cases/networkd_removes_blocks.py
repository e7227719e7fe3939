"""A node is down on a machine that forwards, and systemd-networkd sets up an interface, as it
does in each boot (control: it doesn't). It then deletes the routes that it takes for foreign.

The right result is that no datagram passes the machine.
"""

import subprocess

from ..boots import OVEN, open_ways
from ..case import Expect, on, require, shell, verdict, within
from ..modbus import Device
from ..plant import PATIENCE
from ..retrofit import retrofit

BUG, EXPECT = 1326, Expect.SOUND
NETWORK = "[Match]\nName=late\n"
# A read-only /sys tells it to wait for no udev, and the machine's own files stay hidden.
START = f"""mount -o remount,bind,ro /sys
mount -t tmpfs none /etc/systemd/network
mkdir -p /run/systemd/network
printf '{NETWORK}' > /run/systemd/network/00-late.network
exec /lib/systemd/systemd-networkd"""


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    Device(OVEN, "oven")
    plant.start_all().stop("a")
    if trigger:
        shell("ip route add blackhole 10.9.9.9 table 200", "a")
        log = subprocess.Popen([*on("a"), "sh", "-ec", START], stderr=subprocess.PIPE).stderr
        require(any(b"Enumeration completed" in it for it in log or ()), "it didn't start")
        shell("ip link add late type veth", "a")
        has_swept = within(
            PATIENCE, lambda: "10.9.9.9" not in shell("ip route list table all", "a")
        )
        require(has_swept, "systemd-networkd deleted no foreign route")
    ways = open_ways(forwards=True)
    verdict(ways, f"datagrams pass unlogged in these ways: {ways}")
