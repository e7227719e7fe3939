"""A station that leaves Nagle's rule on keeps polling, while its uplink builds a queue of about 300 ms. It then sends
a poll, and a write right behind it. Its TCP keeps the write until the poll is acknowledged, so that takes twice as
long. The station gives up after 500 ms.

The right result is that no write runs which came later. The control turns Nagle's rule off.
"""

import socket
import time

from ..abandoning import SCREEN, SCREEN_ADDRESS
from ..cable import Cable
from ..case import Expect
from ..modbus import Station, read, write
from ..plant import PORT
from ..send_buffers import TIMEOUT, Backlogged

BUG, EXPECT = 4015, Expect.SOUND
GROWTH, QUEUES_MS = 2, [260, 275, 290, 305]


def run(trigger: bool) -> None:
    site, cable = Backlogged(settings="deadline_ms = 50"), Cable(f"{SCREEN}-eth0")
    for queue in QUEUES_MS:
        station = Station((site.plant.address("a"), PORT), SCREEN)
        station.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, not trigger)
        began = time.monotonic()

        def delay(frame: bytes, began: float = began, queue: int = queue) -> float:
            share = min(1, (time.monotonic() - began) / GROWTH)
            return share * queue / 1000 * (frame[26:30] == socket.inet_aton(SCREEN_ADDRESS))

        cable.delay = delay
        while time.monotonic() < began + GROWTH + 0.5:
            station.ask(read())
        station.send(read(50))
        site.send(station, write(queue))
        time.sleep(TIMEOUT)
        station.sock.close()
        time.sleep(1)
        cable.delay = lambda _: 0
    site.judge_ages()
