"""A controller's name comes to stand for another address, and another device gets the old one. Only the
leader hears of that, since the followers' look-ups fail. The leader is then stopped.

The right result is that its successor's writes reach the device which the name stands for.
"""

from ..case import Expect, folder, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, Plant, cell, controller

BUG = 1310
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    etc, new = folder(), ("127.0.0.11", DEVICE[1])
    (etc / "nsswitch.conf").write_text("hosts: files\n")
    shell(f"mount --bind {etc}/nsswitch.conf /etc/nsswitch.conf")
    other, oven = Device(DEVICE), Device(new)
    named = controller(address=("oven.plant.test", DEVICE[1]), settings="reuse_connections = false")
    plant = Plant(cell(controllers=named))
    for node in plant.nodes:
        (etc / node).write_text(f"{DEVICE[0]} oven.plant.test\n")
        mount = f'mount --bind {etc / node} /etc/hosts; exec "$@"'
        plant.start(node, under=["unshare", "--mount", "sh", "-ec", mount, "-"])
    plant.await_health()
    leader = plant.leader()
    for node in plant.nodes:
        (etc / node).write_text("" if trigger and node != leader else f"{new[0]} oven.plant.test\n")
    station = plant.station(min(set(plant.nodes) - {leader}))
    require(within(30, lambda: station.ask(write(1), 2) and oven.values()), "the name never moved")
    plant.stop(leader)
    require(within(30, lambda: station.ask(write(7), 2)), "the cell takes no writes")
    verdict(7 in other.values(), f"the other device got the write: {7 in other.values()}")
