"""A drive stops when the connection that commands it ends. Its `timeout_ms` is changed, and its leader
is stopped by plan (control: neither).

The right result is that every write comes on the one connection.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..plant import FILE, NODES, PATIENCE, Plant
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 2820, Expect.SOUND


def commanded_drive() -> tuple[Plant, Device, Station]:
    plant = retrofit(oven="timeout_ms = 1000")
    device = Device(PLACES["oven"], "oven")
    plant.start_all()
    require(within(PATIENCE, lambda: plant.leader() == NODES[0]), "the lead didn't go home")
    station = Station(PLACES["oven"], plant.floor)
    require(within(PATIENCE, lambda: station.ask(write(1), 2) == write(1)), "no write passed")
    return plant, device, station


def run(trigger: bool) -> None:
    plant, device, station = commanded_drive()
    first = len(device.receipts) - 1
    if trigger:
        require(plant.edit("timeout_ms = 1000", "timeout_ms = 1500"), "init refused the change")
        plant.succeed("apply", FILE, "--reason", "slower")
        require(station.ask(write(2)) == write(2), "a write failed after the change")
        plant.stop(plant.leader())
    require(station.ask(write(3)) == write(3), "the last write failed")
    count = len({it.connection for it in device.receipts[first:] if it.frame.pdu[0] == write(0)[0]})
    verdict(count > 1, f"the writes came on {count} connections")
