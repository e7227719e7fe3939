"""A device sends all of a connection's segments to the hardware address that opened it (control: it
goes by ARP). Its leader is stopped by plan, so its connection is carried to a node that never hears it.

The right result is that the next write runs once, and is confirmed.
"""

from ..case import Expect, shell, verdict
from ..modbus import write
from .planned_work_trips_a_drive import commanded_drive

BUG, EXPECT = 2820, Expect.SOUND


def run(trigger: bool) -> None:
    plant, device, station = commanded_drive()
    leader, (host, port) = plant.leader(), device.receipts[-1].sender
    if trigger:
        mac = shell("ip -br link show eth1", leader).split()[2]
        # Only a handshake gives the connection another hardware address.
        shell(f"""nft 'table bridge chip {{ set opened {{ type inet_service; flags dynamic; }};
chain chip {{ type filter hook prerouting priority 0;
ip daddr {host} tcp dport {port} tcp flags & syn != 0 add @opened {{ tcp dport }};
ip daddr {host} tcp dport {port} tcp dport != @opened ether daddr != {mac} drop; }}; }}'""")
    plant.stop(leader)
    answer = station.ask(write(2), 5)
    runs = device.values().count(2)
    verdict((answer, runs) != (write(2), 1), f"it ran {runs} times, and was answered {answer!r}")
