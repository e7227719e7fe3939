"""Nobody reads a node's diagnostics until its backlog is full, and it then gets SIGTERM.

The right result is that it exits.
"""

import os
import select
import socket
import subprocess
import time
from signal import SIGHUP

from ..case import Expect, background, require, verdict, within
from ..modbus import Device
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller

BUG = 80
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    # Each of these draws a warning at each reload.
    twins = "".join(controller(f"twin{number}", port=PORT + number) for number in range(60))
    plant = Plant(cell(controllers=twins))
    reader, output = socket.socketpair()
    command = [os.environ["QGATE"], "run", FILE, "--node", "a", "--data", "a"]
    node = subprocess.Popen(
        command, cwd=plant.folder, stdout=output.fileno(), stderr=output.fileno()
    )
    if not trigger:
        background(lambda: all(iter(lambda: reader.recv(4096), b"")))
    require(within(60, lambda: plant.status()["nodes"][0]["state"] != "unreachable"), "no start")
    for _ in range(100):
        node.send_signal(SIGHUP)
        time.sleep(0.05)
    is_full = within(60, lambda: not trigger or not select.select([], [output], [], 0)[1])
    require(is_full, "the output is not full")
    node.terminate()
    within(40, lambda: node.poll() is not None)
    verdict(node.returncode is None, f"the exit status is {node.returncode}")
