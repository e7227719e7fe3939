"""A write reaches its controller, and the acknowledgement is held up. TCP's repeat of the write waits
for ARP. The answer comes, and after the deadline the station polls, and ARP is answered.

The right result is that no packet with the write leaves after its deadline.
"""

import contextlib
import socket
import time

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, read, receive, write
from ..network import inside, lose, plug
from ..plant import NODES, PATIENCE, Plant, cell, controller

BUG, EXPECT = 1324, Expect.SOUND
OVEN, COMMAND, DEADLINE, IP = ("10.8.0.10", 502), write(0xBEEF), 4, 0x0800


def run(trigger: bool) -> None:
    cells = cell(controllers=controller(address=OVEN, settings="timeout_ms = 9000"))
    plant = Plant(cells, f"deadline_ms = {DEADLINE}000", on_network=True)
    # Only a reaches the oven, so that the lead stays there.
    for number, node in enumerate(NODES, 1):
        plug(node, f"10.8.0.{number}/24", "back" if node == "a" else "nowhere", "eth1")
    plug("plc", f"{OVEN[0]}/24", "back")
    device = Device(OVEN, "plc")
    for node in NODES:
        plant.start(node)
    require(plant.takes(write(1)), "the cell took no write")
    station, began = plant.station(), time.monotonic()
    lose('iifname "plc-eth0"')
    station.send(COMMAND)
    require(within(PATIENCE, lambda: 0xBEEF in device.values(), 0.005), "the write didn't arrive")
    shell("sysctl net.ipv4.neigh.eth1.mcast_solicit=99; ip neigh flush dev eth1", "a")
    time.sleep(0.8)
    lose('iifname "plc-eth0" ether type arp')
    receive(station.sock)
    time.sleep(max(0, began + DEADLINE + 0.2 - time.monotonic()))
    with inside("plc"):
        cable = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    cable.bind(("eth0", IP))
    if trigger:
        station.send(read())
    time.sleep(0.5)
    lose()
    time.sleep(2)
    cable.setblocking(False)
    copies = 0
    with contextlib.suppress(BlockingIOError):
        while packet := cable.recv(999):
            copies += COMMAND in packet
    verdict(copies, f"{copies} copies of the write left after its deadline")
