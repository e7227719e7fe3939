"""A cell has a source address. Its controller's name has two addresses, which are two network ports of
one device. The link to the first stalls under "set 100". A station then tries for 6 s to set 200.
After that, the link delivers what it held.

The right result is that "set 100" doesn't undo "set 200".
"""

import time

from ..case import Expect, folder, require, shell, verdict, within
from ..modbus import Device, write
from ..network import plug
from ..plant import Plant, cell, controller

BUG = 1310
EXPECT = Expect.SOUND


def shape(rate: str) -> None:
    """The datagram uses up the bucket, or sets the queue going again."""
    shell(f"tc qdisc replace dev plc-eth0 root handle 1: tbf {rate} limit 1000000")
    shell("bash -c 'printf %050d 0 > /dev/udp/10.9.0.10/9'", "a")


def run(trigger: bool) -> None:
    plug("plc", "10.9.0.10/24")
    plug("plc", "10.9.0.11/24", interface="eth1")
    shell("sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2", "plc")
    shell("ip route add 10.9.0.0/24 dev eth1 table 11; ip rule add from 10.9.0.11 table 11", "plc")
    device, hosts = Device(("0.0.0.0", 502), "plc"), folder() / "hosts"
    hosts.write_text("10.9.0.10 oven.plant.test\n" + "10.9.0.11 oven.plant.test\n" * trigger)
    shell(f"mount --bind {hosts} /etc/hosts")
    named = controller(address=("oven.plant.test", 502))
    cells = cell(settings='source_address = "10.9.0.100"', controllers=named)
    plant = Plant(cells, "deadline_ms = 250", on_network=True).start_all()
    station = plant.station(plant.leader())
    require(within(30, lambda: station.ask(write(1), 2)), "the cell took no write")
    shape("rate 8bit burst 100")
    station.ask(write(100), 1.5)
    require(100 not in device.values(), "the write passed the stall")
    is_confirmed = within(6, lambda: station.ask(write(200), 0.5))
    shape("rate 1gbit burst 100000")
    require(is_confirmed or within(30, lambda: station.ask(write(200), 2)), "set 200 never ran")
    time.sleep(2)
    verdict(device.values()[-1] != 200, f"the controller received {device.values()}")
