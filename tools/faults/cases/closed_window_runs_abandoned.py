"""A station on a link of 10 Mbit/s sends 2,000 polls at once to a slow controller, and then long writes. The node
reads nothing while 768 requests are open, so its window closes, and the writes wait in the station. It gives
each up after 500 ms.

The right result is that no write runs which came later. The control leaves the polls out.
"""

import time

from ...blackbox.wire import Frame
from ..case import Expect
from ..modbus import read, usual_answer
from ..send_buffers import Backlogged, long_write

BUG, EXPECT = 4015, Expect.SOUND
POLLS, WRITES = 2000, 1500


def answer(request: Frame) -> bytes | None:
    time.sleep(0.005 * (request.pdu[0] == 3))
    return usual_answer(request)


def run(trigger: bool) -> None:
    site = Backlogged("10mbit", "deadline_ms = 50")
    site.device.answer = answer
    for first in (0, WRITES):
        station = site.pipeline()
        polls = [Frame(10000 + it, 1, read(200 + it)) for it in range(POLLS * trigger)]
        station.sock.sendall(b"".join(it.encode() for it in polls))
        for value in range(first, first + WRITES):
            site.send(station, long_write(value))
            time.sleep(0.001)
        time.sleep(4)
    site.judge_ages()
