"""A node may open 1,024 files. A host fills its Modbus, TLS and admin ports with idle connections.

The right result is that the node still has files left for its log.
"""

import os
import resource
import socket
import time

from ..case import Expect, shell, verdict
from ..modbus import Device
from ..plant import DEVICE, NODES, PORT, Plant, cell, controller

BUG, EXPECT = 1378, Expect.SOUND
LIMIT = 1024


def run(trigger: bool) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (4 * LIMIT, 4 * LIMIT))
    Device(DEVICE)
    plant = Plant(cell(controllers=controller(settings="#tls")))
    shell(
        "openssl req -x509 -newkey rsa -noenc -subj /CN=plant -keyout k -out ca.pem",
        cwd=plant.folder,
    )
    plant.edit("deadline_ms", 'station_ca = "ca.pem"\ndeadline_ms')
    plant.edit("#tls", "tls_port = 6802")
    for node in NODES:
        plant.start(node, under=["prlimit", f"--nofile={LIMIT}"])
    plant.await_health()
    held = []
    for port in [PORT] * 520 + [7401, 6802] * 250 * trigger:
        held.append(socket.create_connection((plant.address("a"), port)))
        time.sleep(0.001)
    time.sleep(1)
    used = len(os.listdir(f"/proc/{plant.processes['a'].pid}/fd"))
    verdict(not 0 < used < LIMIT - 64, f"the node has {used} files open")
