"""A cell whose leader's path to its controller can be stalled."""

import time
from signal import SIGSTOP

from .case import require, shell, within
from .modbus import Device, write
from .network import plug
from .plant import NODES, Plant, cell, controller

DEVICE = ("10.8.0.10", 502)


class Stallable:
    """A running cell with a second network, on which its controller is."""

    def __init__(self, settings: str, cell_settings: str = "") -> None:
        plug("plc", f"{DEVICE[0]}/24", "back")
        self.device = Device(DEVICE, "plc")
        controllers = controller(address=DEVICE, settings="timeout_ms = 10000")
        cells = cell(settings=cell_settings, controllers=controllers)
        self.plant = Plant(cells, settings, on_network=True)
        for number, node in enumerate(NODES, 1):
            plug(node, f"10.8.0.{number}/24", "back", "eth1")
        self.plant.start_all()
        time.sleep(2)
        self.leader = self.plant.leader()
        self.follower = max(set(NODES) - {self.leader})
        self.station = self.plant.station(self.follower)
        is_served = within(10, lambda: self.station.ask(write(1), 2))
        require(is_served, "a healthy cell took no write")

    def stall(self) -> None:
        self._shape("rate 8bit burst 100")

    def resume(self) -> None:
        self._shape("rate 1gbit burst 100000")

    def _shape(self, rate: str) -> None:
        """Also sends a datagram, which uses up the bucket or sets the queue going again."""
        shell(f"tc qdisc replace dev eth1 root handle 1: tbf {rate} limit 100000", self.leader)
        shell(f"bash -c 'printf %050d 0 > /dev/udp/{DEVICE[0]}/9'", self.leader)


class StalledWrite(Stallable):
    """The cell has no source address. The path stalls under "set 100", and the leader may be
    paused at that moment."""

    def __init__(self, transit_max_ms: int, pauses: bool = True) -> None:
        super().__init__(f"deadline_ms = 1000\ntransit_max_ms = {transit_max_ms}")
        self.stall()
        self.station.send(write(100))
        time.sleep(0.3)
        if pauses:
            self.plant.signal(self.leader, SIGSTOP)
        require(100 not in self.device.values(), "the write passed the stall")

    def release(self) -> None:
        self.resume()
        require(within(10, lambda: 100 in self.device.values()), "the stalled write was lost")
