"""The oven has a host name, and an engineer may reach its port 80. The name stops resolving on one node
(control: it doesn't). It then comes to stand for another address, which the chain logs, and another
device gets the old one. That node next holds the oven's floating address, and the engineer connects.

The right result is that the connection reaches the oven, and not the other device.
"""

from ..case import Expect, folder, require, shell, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import NODES, PATIENCE, Plant, cell, controller
from ..stale import ask, holder

BUG, EXPECT = 4072, Expect.SOUND
NAME, OLD, NEW, FLOATING = "oven.plant.test", "10.9.0.10", "10.9.0.11", "10.9.0.110"
SETTINGS = f"""floating_address = "{FLOATING}"
pass = [{{ tcp = 80, stations = ["laptop"] }}]
[[station]]
name = "laptop"
hosts = ["10.9.0.20"]
write = ["*/*"]"""


def passes(port: int, value: int) -> bool:
    return bool(within(PATIENCE, lambda: ask((FLOATING, port), write(value))))


def run(trigger: bool) -> None:
    shell("echo hosts: files > /run/nss; mount --bind /run/nss /etc/nsswitch.conf")
    named = controller(address=(NAME, 502), settings=SETTINGS)
    plant = Plant(cell(controllers=named), on_network=True)
    plug("other", f"{OLD}/24")
    plug("oven", f"{NEW}/24")
    Device((OLD, 502), "other")
    oven = Device((NEW, 502), "oven")
    others_page, ovens_page = Device((OLD, 80), "other"), Device((NEW, 80), "oven")
    hosts = {node: folder() / "hosts" for node in NODES}
    for node, file in hosts.items():
        file.write_text(f"{OLD} {NAME}\n")
        script = f'mount --bind {file} /etc/hosts; exec "$@"'
        plant.start(node, under=["unshare", "--mount", "sh", "-ec", script, "-"])
    plant.await_health()
    require(passes(502, 1) and passes(80, 1), "nothing passes")
    require(within(PATIENCE, lambda: holder(plant, FLOATING) == "a"), "a lacks the address")
    for node, file in hosts.items():
        file.write_text("" if trigger and node == "b" else f"{NEW} {NAME}\n")
    require(within(PATIENCE, lambda: passes(502, 2) and oven.values()), "the cell didn't move on")
    plant.stop("a")
    require(within(PATIENCE, lambda: holder(plant, FLOATING) == "b"), "b didn't get the address")
    passes(80, 3)
    right, wrong = (3 in page.values() for page in (ovens_page, others_page))
    verdict(wrong or not right, f"it reached the oven: {right}, and the other device: {wrong}")
