"""A floating address's holder is unplugged until a peer has the address, and is plugged in again
(control: it stays unplugged). An announcement would draw the stations for an instant and reset them,
and a write that waited on the true holder could then undo one from the next connection.

The right result is that it announces nothing.
"""

import socket
import time

from ..case import Expect, background, require, shell, verdict, within
from ..modbus import Device
from ..network import inside, lose, plug
from ..plant import FLOOR, NETWORK_DEVICE, PATIENCE, Plant, cell, controller
from ..stale import holder

BUG, EXPECT = 4014, Expect.SOUND
FLOATING, ARP = "10.9.0.50", 0x806
ROUNDS = 4


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING}"')
    plant = Plant(cell(controllers=oven), "deadline_ms = 250", on_network=True).start_all()
    with inside(FLOOR):
        ears = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ARP))
    announcers: list[bytes] = []

    def listen() -> None:
        while True:
            frame = ears.recv(100)
            if frame[28:32] == socket.inet_aton(FLOATING):
                announcers.append(frame[22:28])

    def assignments() -> int:
        return sum(f"holds {FLOATING}" in str(it) for it in plant.log("--events"))

    def announces_at_return() -> bool:
        node = holder(plant, FLOATING)
        mac = bytes.fromhex(shell("ip -br link show eth0", node).split()[2].replace(":", ""))
        lose(f"iifname {node}-eth0", f"oifname {node}-eth0")
        time.sleep(2)
        require(within(PATIENCE, lambda: holder(plant, FLOATING) != node), "the address stayed")
        before = require(assignments(), "the chain names no holder")
        announcers.clear()
        if trigger:
            lose()
        time.sleep(2)
        has_announced = mac in announcers
        lose()
        # The chain may have given the address back by now.
        return has_announced and assignments() == before

    background(listen)
    has_announced = any(announces_at_return() for _ in range(ROUNDS))
    verdict(has_announced, f"a former holder announced the address: {has_announced}")
