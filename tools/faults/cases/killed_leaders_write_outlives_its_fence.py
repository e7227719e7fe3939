"""A cell has no source address. The leader's cable to its controller is
cut under "set 100", and the leader is killed. Another node's "set 200" is confirmed. Some program
then clears the dead leader's traffic filters, as a tool that sets an interface up anew does, and the
cut ends.

The right result is that "set 100" never arrives. The control leaves the filters alone.
"""

import time

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, write
from ..network import lose, plug
from ..plant import NODES, PATIENCE, Plant, cell, controller

BUG, EXPECT = 4016, Expect.SOUND
DEVICE = ("10.8.0.10", 502)


def run(trigger: bool) -> None:
    plug("plc", f"{DEVICE[0]}/24", "back")
    device = Device(DEVICE, "plc")
    plant = Plant(
        cell(controllers=controller(address=DEVICE, settings="timeout_ms = 9000")), on_network=True
    )
    for number, node in enumerate(NODES, 1):
        plug(node, f"10.8.0.{number}/24", "back", "eth1")
    plant.start_all()
    leader = plant.leader()
    follower = max(set(NODES) - {leader})
    station = plant.station(follower)
    require(within(PATIENCE, lambda: station.ask(write(1), 2)), "a healthy cell took no write")
    lose(f"iifname {leader}-eth1 ip protocol tcp")
    sent_at = time.time()
    station.send(write(100))

    def is_queued() -> bool:
        sockets = shell(f"ss -Htn state established dst {DEVICE[0]}", leader).splitlines()
        return any(line.split()[1] != "0" for line in sockets)

    require(within(5, is_queued, 0.01), "the leader didn't send the write")
    plant.kill(leader)
    require(plant.takes(write(200), follower), "no failover")
    if trigger:
        shell("tc qdisc del dev eth1 clsact", leader)
    shell("nft flush ruleset")
    within(6, lambda: 100 in device.values())
    late = [it.time - sent_at for it in device.receipts if it.frame.pdu == write(100)]
    ages = [f"{it:.2f} s" for it in late]
    verdict(late, f"the controller received {device.values()}, and 100 came after {ages}")
