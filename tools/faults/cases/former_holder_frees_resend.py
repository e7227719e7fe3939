"""The holder of a floating address is cut from its peers, even for ARP, and the address moves. Under a
write through the new holder, one of the station's packets goes to the former, which resets it. The
station's kernel then resets the answer, and the station sends its write again.

The right result is that the write runs once. The case times the two nodes' announcements itself.
"""

import contextlib
import socket
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, take_priority, verdict, within
from ..modbus import Device, Station, read, usual_answer, write
from ..network import inside, lose, plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG = 1263
EXPECT = Expect.SOUND
HOLDS_WHEN_CROWDED = True
FLOATING = ("10.9.0.50", 502)
DOSE = write(777)
ARP = 0x0806
ARP_REQUEST = bytes.fromhex("0001 0800 06 04 0001")


def ask(*pdus: bytes) -> bytes | None:
    """The answer to the last of these on a new connection."""
    with contextlib.suppress(OSError):
        station = Station(FLOATING, FLOOR)
        return [station.ask(pdu, 1) for pdu in pdus][-1]
    return None


def open_cable(node: str) -> socket.socket:
    with inside(node):
        cable = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    cable.bind(("eth0", ARP))
    return cable


def announce(cable: socket.socket) -> None:
    mac, address = cable.getsockname()[4], socket.inet_aton(FLOATING[0])
    cable.sendto(ARP_REQUEST + mac + address + bytes(6) + address, ("eth0", ARP, 0, 0, b"\xff" * 6))


def run(trigger: bool) -> None:
    take_priority()
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device = Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    plant = Plant(cell(controllers=oven), "deadline_ms = 200", on_network=True).start_all()
    require(within(PATIENCE, lambda: ask(write(1))), "a healthy cell took no write")
    time.sleep(1)
    cables = {it: open_cable(it) for it in NODES}

    former = plant.status()["cells"][0]["addresses"][0]["holder"]
    ways = [way for it in NODES if it != former for way in ((former, it), (it, former))]
    lose(*[f'iifname "{a}-eth0" oifname "{b}-eth0"' for a, b in ways])
    time.sleep(2)
    require(within(PATIENCE, lambda: ask(write(2))), "the address didn't move")
    with inside(FLOOR), open("/proc/thread-self/net/arp") as table:
        mac = next(it.split()[3] for it in table if it.split()[0] == FLOATING[0])
    holder = next(it for it in NODES if cables[it].getsockname()[4].hex(":") == mac)
    station = Station(FLOATING, FLOOR)

    def answer(request: Frame) -> bytes | None:
        if trigger and request.pdu == DOSE:
            device.answer = usual_answer
            announce(cables[former])
            station.send(read())
            announce(cables[holder])
            time.sleep(0.005)
        return usual_answer(request)

    device.answer = answer
    require(station.ask(read()), "a poll got no answer")
    is_confirmed = bool(station.ask(DOSE, 1))
    require(is_confirmed != trigger, "only the former holder's reset should cost the answer")
    if not is_confirmed:
        time.sleep(0.3)
        require(ask(write(3)), "the new holder took no further write")
        ask(read(), DOSE)
    runs = device.values().count(777)
    verdict(runs > 1, f"the write ran {runs} times")
