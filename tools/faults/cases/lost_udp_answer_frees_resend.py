"""A UDP station sends a dose to the leader, whose front cable is pulled as the controller runs it.
The answer reaches the leader over the controllers' network, and can't leave it. The cable is put
back, and the station sends the same frame again.

The right result is one run, since a node's fault cost the answer. The control uses TCP.
"""

import socket
import threading
import time

from ...blackbox.wire import Frame
from ..case import Expect, require, shell, verdict
from ..modbus import Device, usual_answer, write
from ..network import inside, plug
from ..plant import FLOOR, NODES, PORT, Plant, cell, controller

BUG = 1511
EXPECT = Expect.SOUND
DOSE, BACK = write(77, 100), ("10.8.0.10", 502)


def run(trigger: bool) -> None:
    settings = "udp_stations = true"
    plant = Plant(cell(controllers=controller(address=BACK, settings=settings)), on_network=True)
    for number, node in enumerate(NODES, 1):
        plug(node, f"10.8.0.{number}/24", "back", "eth1")
    plug("plc", f"{BACK[0]}/24", "back")
    device = Device(BACK, "plc")
    require(plant.start_all().takes(write(1)), "the cell took no write")
    time.sleep(2)
    leader, pulled = plant.leader(), threading.Event()

    def answer(request: Frame) -> bytes | None:
        if request.pdu == DOSE and not pulled.is_set():
            shell(f"ip link set {leader}-eth0 down")
            pulled.set()
        return usual_answer(request)

    def is_answered() -> bool:
        with inside(FLOOR):
            sock = socket.socket(type=socket.SOCK_DGRAM if trigger else socket.SOCK_STREAM)
        with sock:
            sock.settimeout(3.5)
            sock.connect((plant.address(leader), PORT))
            sock.send(Frame(7, 1, DOSE).encode())
            try:
                return bool(sock.recv(300))
            except OSError:
                return False

    device.answer = answer
    require(not is_answered() and pulled.is_set(), "the first try did not lose its answer")
    shell(f"ip link set {leader}-eth0 up")
    require(plant.takes(write(2), leader), "the node did not come back")
    is_answered()
    marks = [it["retry_of"] for it in plant.log() if it["pdu"] == DOSE.hex()]
    runs = device.values().count(77)
    verdict(runs > 1, f"the dose ran {runs} times, and its lines have retry_of {marks}")
