"""A UDP station's write waits for ARP in a cut on its way to one follower. Its retry at the other
misses its deadline behind a slow poll, and gets exception 10. The cut heals.

The right result is no run. The control has no cut, and sends only the second try.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect, require, shell, verdict, within
from ..datagrams import bound
from ..modbus import Device, read, usual_answer, write
from ..network import lose, plug
from ..plant import NETWORK_DEVICE, NODES, PORT, Plant, cell, controller

BUG = 1802
EXPECT = Expect.SOUND
DOSE, SLOW = write(77, 5), read(9)


def run(trigger: bool) -> None:
    settings = 'udp_stations = true\non_drop = "exception"\nmax_in_flight = 1\ntimeout_ms = 3000'
    doser = controller(address=NETWORK_DEVICE, settings=settings)
    plant = Plant(cell(controllers=doser), "deadline_ms = 300", on_network=True)
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    plug("udp", "10.9.0.21/24")
    device, slow_polls = Device(NETWORK_DEVICE, "plc"), []

    def answer(request: Frame) -> bytes | None:
        if request.pdu == SLOW:
            slow_polls.append(request)
            time.sleep(1)
        return usual_answer(request)

    def tries() -> list[str]:
        return [it["outcome"] for it in plant.log() if it["pdu"] == DOSE.hex()]

    device.answer = answer
    require(plant.start_all().takes(write(1)), "the cell took no write")
    leader = plant.leader()
    cut, other = (it for it in NODES if it != leader)
    sock, screen, frame = (
        bound("udp", ("10.9.0.21", 5020)),
        plant.station(leader),
        Frame(7, 1, DOSE),
    )
    sock.settimeout(5)
    if trigger:
        lose(f'iifname "udp-eth0" oifname "{cut}-eth0"', f'iifname "{cut}-eth0" oifname "udp-eth0"')
        shell("ip neigh flush all", "udp")
        sock.sendto(frame.encode(), (plant.address(cut), PORT))
        time.sleep(0.3)
    screen.send(SLOW)
    require(within(5, lambda: slow_polls, 0.01), "the slow poll never came")
    sock.sendto(frame.encode(), (plant.address(other), PORT))
    require(sock.recv(300)[7:] == b"\x86\x0a", "the retry got no exception 10")
    time.sleep(0.6)
    lose()
    require(within(10, lambda: len(tries()) == 1 + trigger), "the first try never came")
    within(10, lambda: "pending" not in tries())
    verdict(77 in device.values(), f"the log has {tries()}")
