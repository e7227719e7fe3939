"""A converter has one unit on its serial line, whose answers take 45 ms. It takes several
connections, and needs 10 ms to accept each. It sends each reply to all of them, under the id of the
newest request (control: under its own id, to whoever asked). One screen reads seven registers in
turn, each of which holds its own address.

The right result is that the screen gets no other register's value, as over a cable.
"""

import contextlib
import select
import socket
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, verdict
from ..drives import FLOATING, Client, failures, hall
from ..modbus import read, receive
from ..network import inside
from ..plant import NETWORK_DEVICE

BUG, EXPECT = 4040, Expect.SOUND
ANSWER_TIME, ACCEPT_TIME = 0.045, 0.01


def value(pdu: bytes) -> bytes:
    return bytes([3, 2]) + pdu[1:3]


def convert(listener: socket.socket, has_one_id: bool, most: list[int]) -> None:
    clients: list[socket.socket] = []
    line: list[tuple[float, socket.socket, Frame]] = []
    newest = 0
    while True:
        for sock in select.select([listener, *clients], [], [], 0.002)[0]:
            if sock is listener:
                time.sleep(ACCEPT_TIME)
                clients.append(listener.accept()[0])
                clients[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                most.append(len(clients))
                continue
            try:
                request = receive(sock)
            except OSError:
                clients.remove(sock)
                sock.close()
                continue
            newest = request.transaction
            line.append(((line[-1][0] if line else time.monotonic()) + ANSWER_TIME, sock, request))
        if line and line[0][0] <= time.monotonic():
            _, asker, request = line.pop(0)
            transaction = newest if has_one_id else request.transaction
            for sock in clients if has_one_id else [asker]:
                with contextlib.suppress(OSError):
                    sock.sendall(Frame(transaction, request.unit, value(request.pdu)).encode())


def run(trigger: bool) -> None:
    plant, most = hall(), list[int]()
    with inside("oven"):
        background(convert, socket.create_server(NETWORK_DEVICE), trigger, most)
    wrong = 0
    # A screen's pace decides where its poll meets the gate's own reads, which follow each start.
    for gap in (0.02, 0.1):

        def is_wrong(screen: Client, count: int, gap: float = gap) -> bool:
            time.sleep(gap)
            return screen.ask(read(10 + count % 7)) not in (None, value(read(10 + count % 7)))

        plant.start_all()
        wrong += failures(FLOATING, is_wrong, 60)
        plant.stop_all()
    require(max(most) > 1, "there was no trial")
    verdict(wrong, f"{wrong} of 120 polls got another register's value")
