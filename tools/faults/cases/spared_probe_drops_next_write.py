"""A gateway with `max_connections = 1` and `probe_unit = 2`
takes 300 ms to answer, and the deadline is 200 ms. Units 2 and 1 are polled
once. Four times it then restarts, and turns connections away for 1 s (not in the control). Each time
it gets a write 5 s later.

The right result is that these writes run, as under 0.5.0.
"""

import contextlib
import socket
import time

from ...blackbox.wire import Frame
from ..case import Expect, background, require, take_priority, verdict
from ..modbus import read, receive, usual_answer, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1311
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    take_priority()
    listener, clients = socket.create_server(DEVICE), list[socket.socket]()

    def serve(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), sock:
            while it := receive(sock):
                time.sleep(0.3)
                sock.sendall(Frame(it.transaction, it.unit, usual_answer(it) or b"").encode())

    def accept() -> None:
        while True:
            clients.append(listener.accept()[0])
            if time.monotonic() < down[0]:
                clients[-1].close()
            else:
                background(serve, clients[-1])

    down = [0.0]
    background(accept)
    oven = controller(settings="max_connections = 1\nprobe_unit = 2")
    plant = Plant(cell(controllers=oven), "deadline_ms = 200").start_all()
    time.sleep(5)
    station, answers = plant.station(), []
    for unit in (2, 1):
        require(station.ask(read(), unit=unit), "no poll passed")
    for value in range(4):
        time.sleep(2)
        if trigger:
            down[0] = time.monotonic() + 1
            # Followers' tries come and go, so the last may not be the leader's.
            for client in list(clients):
                with contextlib.suppress(OSError):
                    client.shutdown(socket.SHUT_RDWR)
        time.sleep(6)
        answers.append(bool(station.ask(write(value), 2)))
    verdict(not all(answers), f"confirmed: {answers}; {[it.get('reason') for it in plant.log()]}")
