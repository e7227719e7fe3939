"""The holder of a floating address is paused while writes lie unread there, and loses the address.

One TCP connection holds 1.2 MB of them, and one under TLS 2,000. 40 more connections wait to be accepted
with one each, and so do 40 new UDP stations. The holder wakes once another node serves the address.

Right: the chain logs or counts every one of those writes. In the control they go to the node's own address.
"""

import contextlib
import socket
from signal import SIGCONT, SIGSTOP

from ...blackbox.wire import Frame
from ..accounts import BACKLOG, judge_account, known_writes, leave_unread, make_room
from ..case import Expect, require, shell, within
from ..modbus import Device, Station, read, write
from ..network import inside, plug
from ..plant import FLOOR, NETWORK_DEVICE, PATIENCE, PORT, Plant, cell, controller
from ..secure_station import TLS_PORT, certify

BUG = 4010
EXPECT = Expect.SOUND
FLOATING = ("10.9.0.50", 502)


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "plc")
    context, authority = certify()
    settings = f'floating_address = "{FLOATING[0]}"\nudp_stations = true\ntls_port = {TLS_PORT}'
    oven = controller(address=NETWORK_DEVICE, settings=settings)
    plant = Plant(cell(controllers=oven), f"deadline_ms = 1000\n{authority}", on_network=True)
    for node in plant.nodes:
        make_room(node)
    plant.start_all()

    def holder(other_than: str = "") -> str | None:
        with contextlib.suppress(OSError):
            station = Station(FLOATING, FLOOR)
            sockets = f"ss -Htn dport = {station.sock.getsockname()[1]}"
            for node in plant.nodes:
                if node != other_than and FLOATING[0] in shell(sockets, node):
                    return node if station.ask(read(), 1) else None
        return None

    node = require(within(PATIENCE, holder), "nobody serves the address")
    to, tls_port = (FLOATING, 802) if trigger else ((plant.address(node), PORT), TLS_PORT)
    plain, secure = Station(to, FLOOR), Station((to[0], tls_port), FLOOR)
    secure.sock = context.wrap_socket(secure.sock)
    require(plain.ask(read()) and secure.ask(read()), "a healthy cell answered no poll")
    before = known_writes(plant)

    # The others pause too, so that the address stays until all is sent.
    others = [it for it in plant.nodes if it != node]
    for each in [*others, node]:
        plant.signal(each, SIGSTOP)
    newcomers = [Station(to, FLOOR) for _ in range(40)]
    with inside(FLOOR):
        senders = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(40)]
    for value, sender in enumerate(senders):
        sender.sendto(Frame(1, 1, write(value, 1)).encode(), to)
    sent = len(senders) + sum(leave_unread(it, 1) for it in newcomers)
    sent += leave_unread(plain, BACKLOG) + leave_unread(secure, 2000)
    for each in others:
        plant.signal(each, SIGCONT)
    require(within(PATIENCE, lambda: holder(node)), "the address didn't move")
    plant.signal(node, SIGCONT)
    judge_account(plant, before, sent)
