"""A guarded mixer's cable is moved to the stations' switch while the nodes run. (The control then
restarts them.) A station, which asks by ARP for each connection, writes to it for a minute.

The right result is that `status` calls that a bypass.
"""

import contextlib

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, write
from ..plant import FILE, FLOOR, NODES
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1338, Expect.SOUND


def run(trigger: bool) -> None:
    plant = retrofit(oven="", mixer="")
    devices = {name: Device(PLACES[name], name) for name in ("oven", "mixer")}
    plant.start_all()

    def command() -> bytes | None:
        shell("ip neigh flush all", FLOOR)
        with contextlib.suppress(OSError):
            return Station(PLACES["mixer"], FLOOR).ask(write(1), 1)
        return None

    def is_named() -> bool:
        command()
        return "past the gate" in plant.qgate("status", FILE).stdout

    require(within(60, command), "the mixer takes no write")
    shell("ip link set mixer-eth0 master front")
    if not trigger:
        plant.stop_all()
        for node in NODES:
            plant.start(node)
    named = within(60, is_named, 1)
    direct = sum(it.sender[0] == "10.9.0.20" for it in devices["mixer"].receipts)
    print(plant.qgate("status", FILE).stdout)
    verdict(not named, f"{direct} writes went past the gate; status names a bypass: {named}")
