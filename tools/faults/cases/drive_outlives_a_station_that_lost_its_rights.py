"""A drive stops when the connection that started it ends. A line controller starts it, and a screen
polls. An `apply` takes the line controller's right to write away (control: narrows it), and that
station then closes its connection.

The right result is that the drive's connection ends.
"""

from ..case import Expect, require, verdict, within
from ..drives import STATIONS, hall, start_drive
from ..modbus import Device, read
from ..plant import FILE, NETWORK_DEVICE

BUG, EXPECT = 4042, Expect.SOUND


def run(trigger: bool) -> None:
    plant, drive = hall(stations=STATIONS), Device(NETWORK_DEVICE, "oven")
    plant.start_all()
    line, commanding = start_drive(drive)
    rights = "[]" if trigger else '["*/* holding 99"]'
    require(plant.edit('["*/*"]', rights), "`init` refused the new rights")
    plant.succeed("apply", FILE, "--reason", "a change")
    within(2, lambda: line.ask(read(5), 0.5) and False)
    line.sock.close()
    has_ended = within(20, lambda: commanding.fileno() < 0)
    verdict(not has_ended, f"the drive's connection ended: {has_ended}")
