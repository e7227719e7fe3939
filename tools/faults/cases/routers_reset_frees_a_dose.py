"""Stock pymodbus is behind a router that translates its address. While the controller works on a dose at
a `run_once` address, the router forgets its connections, and so answers the confirmation with a reset.
The station's call fails, and it retries on a new connection.

The right result is that the dose runs once. In the control a cut loses the confirmation, and no reset comes.
"""

import socket
import struct
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, shell, verdict
from ..modbus import usual_answer, write
from ..network import inside, lose, plug
from ..repeated_doses import RepeatedDoses
from ..stock_clients import Pymodbus

BUG, EXPECT = 4030, Expect.SOUND
ROUTER, PANEL = "router", "panel"
NETLINK_NETFILTER, DELETE_CONNECTIONS, REQUEST_WITH_ANSWER = 12, 0x102, 5
TRANSLATE = """echo 1 > /proc/sys/net/ipv4/ip_forward; nft 'table ip router {
chain out { type nat hook postrouting priority 100; oifname eth0 masquerade; }; }'"""


def forget_connections() -> None:
    """Does what `conntrack -F` does."""
    with inside(ROUTER), socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER) as it:
        it.send(struct.pack("IHHIII", 20, DELETE_CONNECTIONS, REQUEST_WITH_ANSWER, 1, 0, 0))
        require(it.recv(999)[16:20] == bytes(4), "the router kept its connections")


def run(trigger: bool) -> None:
    site = RepeatedDoses()
    plug(ROUTER, "10.9.0.30/24")
    plug(ROUTER, "192.168.1.1/24", "back", "eth1")
    plug(PANEL, "192.168.1.2/24", "back")
    shell("ip route add default via 192.168.1.1", PANEL)
    shell(TRANSLATE, ROUTER)

    def stage(dose: int) -> bool:
        def answer(request: Frame) -> bytes | None:
            if request.pdu == write(dose):
                site.device.answer = usual_answer
                if trigger:
                    forget_connections()
                else:
                    lose(f'iifname "{ROUTER}-eth0"', f'oifname "{ROUTER}-eth0"')
            return usual_answer(request)

        site.device.answer, station = answer, Pymodbus(site.address, PANEL)
        is_staged = all(station.poll() for _ in range(20)) and not station.write(dose)
        is_staged &= site.runs(dose) == 1
        station.close()
        time.sleep(0.5)
        lose()
        time.sleep(0.5)
        station.write(dose)
        return is_staged

    runs = site.count_runs(stage)
    verdict(runs > 1, f"the dose ran {runs} times")
