"""A station's cable is cut for a moment. It sends "set 100", gives up and closes its connection,
and another station's "set 200" is confirmed. After the cut its TCP delivers the old command.

The right result is that a command which its station gave up on never runs after a newer one.
"""

import time

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, read, write
from ..network import lose, plug
from ..plant import NETWORK_DEVICE, PORT, Plant

BUG = 90
EXPECT = Expect.FAULT_AT_TIMES


def run(trigger: bool) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    plug("screen", "10.9.0.21/24")
    device = Device(NETWORK_DEVICE, "plc")
    plant = Plant(on_network=True).start_all()
    screen, other = Station((plant.address("a"), PORT), "screen"), plant.station()
    require(screen.ask(read()), "a poll got no answer")

    lose('iifname "screen-eth0"', 'oifname "screen-eth0"')
    require(not screen.ask(write(100), wait=0.5), "a write passed the cut")
    screen.sock.close()
    require(other.ask(write(200)), "the newer write got no answer")
    if not trigger:
        time.sleep(5)
    lose()

    within(10, lambda: 100 in device.values())
    verdict(100 in device.values(), f"the controller received {device.values()}")
