"""A controller sends all of a connection's segments to the hardware address that opened it, as a WIZnet
chip does. It also checks the number of each reset (control: any reset ends the connection, as that
chip's manual has it). The leader's cable is then pulled.

The right result is that writes go on.
"""

import socket

from ..case import Expect, background, require, shell, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG, EXPECT = 2807, Expect.FAULT
SOURCE = "10.9.0.100"
TCP_REPAIR = 19


def run(trigger: bool) -> None:
    # The gate would otherwise end the connection 250 ms after the first writer has left (bug 3281).
    oven = controller(address=NETWORK_DEVICE, settings="commanded_by = []")
    cells = cell(settings=f'source_address = "{SOURCE}"', controllers=oven)
    plant = Plant(cells, "deadline_ms = 1000", on_network=True)
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device = Device(NETWORK_DEVICE, "plc")
    plant.start_all()
    require(plant.takes(write(1)), "the first write failed")
    last = device.receipts[-1]
    mac = shell(f"ip neigh show {SOURCE}", "plc").split()[4]
    leader = next(it for it in plant.nodes if mac in shell("ip -br link show eth0", it))
    old = f"ip daddr {SOURCE} tcp dport {last.sender[1]}"
    shell(f"""nft 'table bridge chip {{ chain c {{ type filter hook prerouting priority 0;
        {old} tcp flags & syn == 0 ether daddr != {mac} drop;
        ip saddr {SOURCE} tcp flags & rst == rst counter; }}; }}'""")
    shell(f"ip link set {leader}-eth0 down")

    def take_any_reset() -> None:
        within(PATIENCE, lambda: "packets 0 " not in shell("nft list table bridge chip"), 0.01)
        last.connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        last.connection.shutdown(socket.SHUT_RD)
        last.connection.close()

    def forget_connection() -> None:
        if not trigger:
            take_any_reset()
        if within(PATIENCE, lambda: last.connection.fileno() < 0, 0.01):
            shell("nft delete table bridge chip")

    background(forget_connection)
    other = next(it for it in plant.nodes if it != leader)
    is_served = plant.takes(write(2), other, seconds=8)
    verdict(not is_served, f"served: {is_served}")
