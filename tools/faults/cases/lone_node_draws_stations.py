"""A follower, and then the holder of a floating address, is cut from its peers but not from the
stations. A station keeps asking for the address by ARP, as a small stack does for each connection.

The right result is that the lone node never offers the address, once the other two have it.
"""

import contextlib
import socket
import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..network import inside, lose, plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG, EXPECT = 1307, Expect.SOUND
FLOATING = "10.9.0.50"
ARP = 0x0806
ARP_REQUEST = bytes.fromhex("0001 0800 06 04 0001")


def open_cable(host: str) -> socket.socket:
    with inside(host):
        cable = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    cable.bind(("eth0", ARP))
    return cable


def offers_of(node: str) -> int:
    """How often `node` answers for the address or announces it, in six seconds."""
    cable, wanted, count = open_cable(FLOOR), socket.inet_aton(FLOATING), 0
    own, offer = cable.getsockname()[4], open_cable(node).getsockname()[4] + wanted
    question = ARP_REQUEST + own + socket.inet_aton("10.9.0.20") + bytes(6) + wanted
    cable.setblocking(False)
    for _ in range(12):
        cable.sendto(question, ("eth0", ARP, 0, 0, b"\xff" * 6))
        time.sleep(0.5)
        with contextlib.suppress(BlockingIOError):
            while packet := cable.recv(99):
                count += packet[8:18] == offer
    return count


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING}"')
    plant = Plant(cell(controllers=oven), "deadline_ms = 400", on_network=True).start_all()
    values, offers = iter(range(65536)), []

    def holder() -> str | None:
        with contextlib.suppress(OSError):
            if Station((FLOATING, 502), FLOOR).ask(write(next(values)), 1):
                return str(plant.status()["cells"][0]["addresses"][0]["holder"] or "")
        return None

    for is_holder in (False, True):
        former = require(within(PATIENCE, holder), "the address took no write")
        lone = former if is_holder else min(set(NODES) - {former})
        ways = [way for it in NODES if it != lone for way in ((lone, it), (it, lone))]
        kinds = "" if trigger else "ether type ip"
        lose(*[f'iifname "{a}-eth0" oifname "{b}-eth0" {kinds}' for a, b in ways])
        time.sleep(4)
        offers.append(offers_of(lone))
        lose()
        plant.await_health()
    verdict(any(offers), f"a lone follower and a lone holder offered the address {offers} times")
