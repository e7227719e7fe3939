"""Node a's `host` is its name. As on Debian, its own /etc/hosts gives 127.0.1.1 for that name
(control: its real address). The administrator sets its `bind` to its real address.

The right result is that `apply` takes this, as under 0.5.0.
"""

import os
import subprocess

from ..case import Expect, on, require, shell, verdict
from ..modbus import Device, write
from ..network import plug
from ..plant import FILE, NETWORK_DEVICE, NODES, Plant

BUG = 1354
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = Plant(on_network=True)
    plug("oven", "10.9.0.10/24")
    Device(NETWORK_DEVICE, "oven")
    for node in NODES:
        address = "127.0.1.1" if trigger and node == "a" else "10.9.0.1"
        (plant.folder / f"hosts-{node}").write_text(f"127.0.0.1 localhost\n{address} gate-a\n")
    shell("mount --bind hosts-b /etc/hosts", cwd=plant.folder)  # In the case's own mounts.
    require(plant.edit('host = "10.9.0.1"', 'host = "gate-a"'), "the name was refused")
    plant.succeed("bundle", FILE, "--to", "etc")
    for node in NODES:
        command = f"{os.environ['QGATE']} run etc/{node}/{FILE} --node {node} --data {node}"
        script = f"mount --bind hosts-{node} /etc/hosts; exec {command} 2>{node}.log"
        plant.processes[node] = subprocess.Popen([*on(node), "sh", "-ec", script], cwd=plant.folder)
    plant.await_health()
    require(plant.takes(write(1)), "no first write")
    plant.succeed("apply", FILE, "--reason", "first")
    require(plant.edit('host = "gate-a"', 'host = "gate-a"\nbind = "10.9.0.1"'), "refused")
    done = plant.qgate("apply", FILE, "--reason", "one network only")
    verdict(
        done.returncode == 2,
        f"apply gave {done.returncode}: {' '.join((done.stdout + done.stderr).split())[:600]}",
    )
