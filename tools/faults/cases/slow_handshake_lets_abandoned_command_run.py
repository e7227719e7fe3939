"""The last packet of a station's handshake is lost, and the network is then sound for 10 s. In a cut of
0.7 s the station sends "set 100" and gives it up. Another station sets 200.

The right result is that "set 100" doesn't run.
"""

import time

from ..cable import Cable
from ..case import Expect, require, verdict
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import NETWORK_DEVICE, PORT, Plant

BUG = 1322
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = Plant(on_network=True)
    plug("plc", "10.9.0.10/24")
    plug("scada", "10.9.0.21/24")
    device, cable, to = (
        Device(NETWORK_DEVICE, "plc"),
        Cable("scada-eth0"),
        (plant.address("a"), PORT),
    )
    require(plant.start_all().takes(write(1)), "the cell took no write")
    station = cable.connect_slowly(to, "scada") if trigger else Station(to, "scada")
    time.sleep(10)
    cable.delay = lambda _: None
    require(station.ask(write(100), 0.5) is None, "the cut let the command through")
    station.sock.close()
    plant.station("b").ask(write(200), 0.1)
    time.sleep(0.2)
    cable.delay = lambda _: 0
    time.sleep(4)
    verdict(100 in device.values(), f"the controller got {device.values()}")
