"""A drive stops when the address that started it has sent nothing for 2 s. It has `commanded_by`,
`watchdog_ms = 2000` and `max_connections = 1` (control: not the last). A line controller starts it
and polls, and so does a screen. The line controller's cable is then pulled.

The right result is that the drive hears nothing for 2 s, and so stops.
"""

import itertools
import time

from ..case import Expect, shell, verdict, within
from ..drives import STATIONS, hall, start_drive
from ..modbus import Device
from ..plant import NETWORK_DEVICE

BUG, EXPECT = 4042, Expect.SOUND
WATCHDOG = 2.0


def run(trigger: bool) -> None:
    settings = f'commanded_by = ["line"]\nwatchdog_ms = {WATCHDOG * 1000:.0f}\n'
    plant = hall(settings + ("max_connections = 1" if trigger else ""), STATIONS)
    drive = Device(NETWORK_DEVICE, "oven")
    plant.start_all()
    line, _ = start_drive(drive)
    shell("ip link set line-eth0 down")
    lost_at = time.time()

    def silence() -> float:
        times = [lost_at, *(it.time for it in drive.receipts if it.time > lost_at), time.time()]
        return max(b - a for a, b in itertools.pairwise(times))

    has_stopped = within(20, lambda: silence() >= WATCHDOG)
    line.sock.close()
    verdict(not has_stopped, f"the longest silence was {silence():.2f} s")
