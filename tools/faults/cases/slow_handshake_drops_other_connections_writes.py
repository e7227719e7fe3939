"""A station writes about once a second. Its machine opens a second connection, which stays idle, and the
last packet of that handshake is lost.

The right result is that the first connection's writes go on running.
"""

import time

from ..cable import Cable
from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import NETWORK_DEVICE, PORT, Plant

BUG = 1323
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = Plant(on_network=True)
    plug("plc", "10.9.0.10/24")
    plug("scada", "10.9.0.21/24")
    Device(NETWORK_DEVICE, "plc")
    cable, to = Cable("scada-eth0"), (plant.address("a"), PORT)
    require(plant.start_all().takes(write(1)), "the cell took no write")
    busy = Station(to, "scada")
    require(within(30, lambda: busy.ask(write(2), 2)), "the station got no answer")
    time.sleep(1)
    idle = cable.connect_slowly(to, "scada") if trigger else Station(to, "scada")
    time.sleep(5)

    def is_confirmed() -> bool:
        time.sleep(0.7)
        pdu = write(busy.transaction)
        return busy.ask(pdu, 2) == pdu

    # A stall of this machine can spoil a try, but can't hide the fault.
    is_sound = within(60, lambda: all(is_confirmed() for _ in range(20)))
    idle.sock.close()
    verdict(not is_sound, f"20 writes in a row were confirmed: {bool(is_sound)}")
