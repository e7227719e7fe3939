"""The leader's cable to the controller stalls for 0.7 s, with a write in it. The leader is paused
from after the write's deadline until the stall is over (not in the control).

The right result is that the write had arrived by the time that its mark gives.
"""

import signal
import time

from ..case import Expect, require, shell, take_priority, verdict, within
from ..modbus import Device, read, write
from ..network import plug
from ..plant import NODES, Plant, cell, controller

BUG, EXPECT = 4405, Expect.SOUND
DEVICE, DEADLINE = ("10.9.2.10", 502), 0.05


def run(trigger: bool) -> None:
    take_priority()
    plug("plc", f"{DEVICE[0]}/24", "back")
    device = Device(DEVICE, "plc")
    plant = Plant(cell(controllers=controller(address=DEVICE)), "", on_network=True)
    for place, node in enumerate(NODES, 1):
        plug(node, f"10.9.2.{place}/24", f"{node}-edge", "eth1")
        shell(f"ip link add {node}-up up master {node}-edge type veth peer {node}-down")
        shell(f"ip link set {node}-down up master back")
    plant.start_all()

    def stall(value: int) -> tuple[float, float] | None:
        """How late the write was in truth and by its mark, if it has one of `late_us`."""
        time.sleep(2)
        leader = plant.leader()
        station, shape = plant.station(leader), f"tc qdisc replace dev {leader}-up root tbf"
        if not all(station.ask(it, 1) for it in [write(0)] + [read()] * 20):
            return None
        shell(f"{shape} limit 1m rate 8bit burst 200")
        shell(
            f"for n in 1 2 3; do bash -c 'head -c 100 /dev/zero >/dev/udp/{DEVICE[0]}/9'; done",
            leader,
        )
        station.send(write(value))
        sent_at = time.time()
        time.sleep(0.08)
        if trigger:
            plant.signal(leader, signal.SIGSTOP)
        time.sleep(0.6)
        still_held_at = time.time()
        is_held = value not in device.values()
        shell(f"{shape} limit 1m rate 1gbit burst 1m")
        shell(f"bash -c 'echo >/dev/udp/{DEVICE[0]}/9'", leader)
        time.sleep(0.05)
        plant.signal(leader, signal.SIGCONT)
        marks = within(
            3,
            lambda: [
                it["late_us"] for it in plant.log() if it["values"] == [value] and "late_us" in it
            ],
            0.5,
        )
        return (still_held_at - sent_at - DEADLINE, marks[0] / 1e6) if marks and is_held else None

    # A stall of this machine can leave a write without that mark.
    true, said = require(next(filter(None, map(stall, range(1, 9))), None), "no write was marked")
    verdict(true > said + 0.2, f"it was at least {true:.3f} s late, and its mark says {said:.3f}")
