"""`doctor --node` passes a limit on open files under which the node doesn't start.

A node with TLS and 12 cells may open 1,024 files (control: 2,048).

Right: the doctor passes that limit exactly if the node starts.
"""

import os

from ..case import Expect, require, shell, verdict
from ..plant import FILE, PORT, Plant, cell, controller

BUG, EXPECT = 1378, Expect.SOUND


def run(trigger: bool) -> None:
    ovens = [controller("oven", (f"127.0.1.{it + 1}", 5020), PORT + it) for it in range(12)]
    plant = Plant("".join(cell(f"c{it}", controllers=oven) for it, oven in enumerate(ovens)))
    shell(
        "openssl req -x509 -newkey rsa -noenc -subj /CN=p -keyout k -out ca.pem", cwd=plant.folder
    )
    plant.edit("deadline_ms", 'station_ca = "ca.pem"\ndeadline_ms')
    plant.edit(f"port = {PORT}", f"port = {PORT}\ntls_port = 6802")
    qgate = f"prlimit --nofile={1024 if trigger else 2048} {os.environ['QGATE']}"
    doctor, node = (
        shell(f"{it} {FILE} --node a --data a 2>&1 || true", cwd=plant.folder)
        for it in (f"{qgate} doctor", f"timeout 15 {qgate} run")
    )
    require("open files" in doctor, f"the doctor said {doctor}")
    verdict(("the limit covers" in doctor) == ("open files but" in node), f"{doctor}\n{node}")
