"""A UDP station's dose waits for ARP in a cut on its way to one follower. Its retry at the other is
confirmed, and the leader is killed. The cut heals, and the first try arrives.

The right result is one run, since `run_once` lists the address. The control keeps its leader.
"""

import contextlib
import itertools
import socket
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, read, write
from ..network import inside, lose, plug
from ..plant import NETWORK_DEVICE, NODES, PORT, Plant, cell, controller

BUG = 1511
EXPECT = Expect.SOUND
DOSE = write(77, 5)


def run(trigger: bool) -> None:
    settings = 'udp_stations = true\nrun_once = ["holding 5"]'
    doser = controller(address=NETWORK_DEVICE, settings=settings)
    plant = Plant(cell(controllers=doser), on_network=True)
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    plug("udp", "10.9.0.21/24")
    device = Device(NETWORK_DEVICE, "plc")
    require(plant.start_all().takes(write(1)), "the cell took no write")
    leader = plant.leader()
    cut, other = (it for it in NODES if it != leader)
    with inside("udp"):
        sock = socket.socket(type=socket.SOCK_DGRAM)
    ids = itertools.count(1)

    def ask(node: str, pdu: bytes, seconds: float = 2) -> bool:
        transaction = next(ids)
        sock.settimeout(seconds)
        sock.sendto(Frame(transaction, 1, pdu).encode(), (plant.address(node), PORT))
        with contextlib.suppress(TimeoutError):
            while int.from_bytes(sock.recv(300)[:2]) != transaction:
                pass
            return True
        return False

    def tries() -> list[str]:
        return [it["outcome"] for it in plant.log() if it["pdu"] == DOSE.hex()]

    require(ask(other, read()), "a poll got no answer")
    lose(f'iifname "udp-eth0" oifname "{cut}-eth0"', f'iifname "{cut}-eth0" oifname "udp-eth0"')
    shell("ip neigh flush all", "udp")
    require(not ask(cut, DOSE, 0.5), "the cut let the first try through")
    require(ask(other, DOSE) and ask(other, read()), "the retry got no answer")
    time.sleep(0.5)
    if trigger:
        plant.kill(leader)
    lose()
    require(within(10, lambda: len(tries()) == 2), "the first try never came")
    within(10, lambda: "pending" not in tries())
    runs = device.values().count(77)
    verdict(runs > 1, f"the dose ran {runs} times, and the log has {tries()}")
