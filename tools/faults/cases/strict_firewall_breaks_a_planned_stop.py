"""Each node has a stateful firewall that admits its ports, and is hardened with
`nf_conntrack_tcp_loose = 0` (control: that has its default, 1). A station writes to a drive at a floating
address, on one connection. The node that leads and holds the address is stopped by plan.

The right result is that the station keeps its connection.
"""

from ..case import Expect, require, shell, verdict
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, Plant, cell, controller
from ..stale import holder

BUG, EXPECT = 4018, Expect.SOUND
FLOATING = ("10.9.0.50", 502)
FIREWALL = """table inet own { chain input { type filter hook input priority 0; policy drop;
iif lo accept; ct state established,related accept; ct state invalid drop; meta l4proto icmp accept;
tcp dport { 502, 6001, 7400, 7401 } accept; }; }"""


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    drive = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    plant = Plant(
        cell(settings='source_address = "10.9.0.200"', controllers=drive), on_network=True
    )
    for node in NODES:
        shell(f"nft '{FIREWALL}'", node)
        shell(f"sysctl -qw net.netfilter.nf_conntrack_tcp_loose={int(not trigger)}", node)
    node = holder(plant.start_all(), FLOATING[0])
    station = Station(FLOATING, FLOOR)
    require(station.ask(write(1)), "no write passed")
    plant.stop(node)
    is_kept = any(station.ask(write(value), 3) for value in range(2, 7))
    verdict(not is_kept, f"the station has kept its connection: {is_kept}")
