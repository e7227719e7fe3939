"""A station's timeout is short, and `station_timeout_ms` says so. A burst on its link delays a dose
at a `run_once` address too briefly for probes to show it. The answer misses the timeout, and the
station sends the dose again.

The right result is that each dose runs once. In the control, the timeout is 500 ms.
"""

import itertools
import socket
import time

from ...blackbox.wire import Frame
from ..abandoning import SCREEN, Abandoning
from ..case import Expect, require, shell, take_priority, verdict, within
from ..modbus import Station, read, usual_answer, write
from ..network import inside
from ..plant import NETWORK_DEVICE, PORT

BUG, EXPECT = 1810, Expect.SOUND
WORK, STALL_MS = 0.1, 112
# With its headers, such a datagram takes the link for a millisecond.
FILLER = bytes(958)
SO_SNDBUFFORCE = 32


def run(trigger: bool) -> None:
    take_priority()
    timeout_ms, doses = 200 if trigger else 500, itertools.count(100)
    site = Abandoning(f'run_once = ["holding 0"]\nstation_timeout_ms = {timeout_ms}')
    require(site.plant.takes(write(1, 5)), "a healthy cell took no write")
    shell("tc qdisc add dev eth0 root tbf rate 8mbit burst 1600 limit 4m", SCREEN)
    with inside(SCREEN):
        transfer = socket.socket(type=socket.SOCK_DGRAM)
    transfer.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 23)

    def answer(request: Frame) -> bytes | None:
        if request.pdu != read():
            time.sleep(WORK)
        return usual_answer(request)

    def runs_twice() -> bool:
        screen, dose = Station((site.plant.address("a"), PORT), SCREEN), next(doses)
        with screen.sock:
            screen.ask(read(), 1)
            # Whether probes miss the stall depends on its place in their round.
            time.sleep(0.3 + dose * 0.029 % 0.075)
            for _ in range(STALL_MS):
                transfer.sendto(FILLER, (NETWORK_DEVICE[0], 9))
            if screen.ask(write(dose), timeout_ms / 1000):
                return False
            time.sleep(0.1)
            screen.ask(write(dose), timeout_ms / 1000)
            return within(0.15, lambda: site.device.values().count(dose) > 1, 0.05)

    site.device.answer = answer
    is_faulty = within(35 if trigger else 3, runs_twice, 0)
    verdict(is_faulty, f"the controller received {site.device.values()}")
