"""A controller takes one connection. Its cell has no source address, and `init` accepts the plant
file. The engineer runs `doctor --write` on a node's machine.

The right result is that `init` still accepts the file. In the control the cell has a source address.
"""

import contextlib
import os
import select
import socket
import subprocess

from ...blackbox.wire import Frame
from ..case import Expect, background, on, require, take_priority, verdict, within
from ..modbus import receive, usual_answer
from ..network import inside, plug
from ..plant import FILE, NETWORK_DEVICE, PATIENCE, Plant, cell, controller

BUG, EXPECT = 4075, Expect.FAULT


def serve_one_at_a_time(listener: socket.socket) -> None:
    while True:
        with listener.accept()[0] as sock, contextlib.suppress(OSError):
            while True:
                if sock in select.select([sock, listener], [], [])[0]:
                    request = receive(sock)
                    pdu = usual_answer(request) or b""
                    sock.sendall(Frame(request.transaction, request.unit, pdu).encode())
                else:
                    listener.accept()[0].close()


def run(trigger: bool) -> None:
    take_priority()
    source = "" if trigger else 'source_address = "10.9.0.200"'
    cells = cell(settings=source, controllers=controller(address=NETWORK_DEVICE))
    plant = Plant(cells, on_network=True)
    plug("oven", f"{NETWORK_DEVICE[0]}/24")
    with inside("oven"):
        background(serve_one_at_a_time, socket.create_server(NETWORK_DEVICE))

    def finds_the_limit() -> bool:
        words = "doctor", FILE, "--node", "a", "--data", "a", "--write"
        command = [*on("a"), os.environ["QGATE"], *words]
        done = subprocess.run(command, check=False, cwd=plant.folder, capture_output=True)
        return b"max_connections" in done.stdout

    require(within(PATIENCE, finds_the_limit), "doctor didn't find the limit")
    done = plant.qgate("init", FILE)
    verdict(done.returncode, f"init exits with {done.returncode}: {done.stderr.splitlines()[-1:]}")
