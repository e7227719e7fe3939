"""A cell has no source address. The leader's path to its controller stalls under "set 100" for
longer than `transit_max_ms`, and the leader is paused. The path then delivers what it held.

The right result is that "set 100" doesn't undo the next leader's "set 200".
"""

import time
from signal import SIGSTOP

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import NODES, Plant, cell, controller

BUG = 31
EXPECT = Expect.FAULT
DEVICE = ("10.8.0.10", 502)


def run(trigger: bool) -> None:
    plug("plc", f"{DEVICE[0]}/24", "back")
    device = Device(DEVICE, "plc")
    settings = f"deadline_ms = 1000\ntransit_max_ms = {500 if trigger else 10000}"
    plant = Plant(cell(controllers=controller(address=DEVICE)), settings, on_network=True)
    for number, node in enumerate(NODES, 1):
        plug(node, f"10.8.0.{number}/24", "back", "eth1")
    plant.start_all()
    time.sleep(2)
    leader = plant.leader()
    follower = max(set(NODES) - {leader})
    require(plant.station(follower).ask(write(1)), "a healthy cell took no write")

    def shape(rate: str) -> None:
        """Also sends a datagram, which uses up the bucket or sets the queue going again."""
        shell(f"tc qdisc replace dev eth1 root handle 1: tbf {rate} limit 100000", leader)
        shell(f"bash -c 'printf %050d 0 > /dev/udp/{DEVICE[0]}/9'", leader)

    shape("rate 8bit burst 100")
    plant.station(follower).send(write(100))
    time.sleep(0.3)
    plant.signal(leader, SIGSTOP)
    require(100 not in device.values(), "the write passed the stall")
    within(30 if trigger else 4, lambda: plant.station(follower).ask(write(200), wait=1))
    shape("rate 1gbit burst 100000")
    require(within(10, lambda: 100 in device.values()), "the stalled write was lost")
    verdict(200 in device.values()[: device.values().index(100)], f"it received {device.values()}")
