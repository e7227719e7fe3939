"""A station that is 80 ms away uses the id 0 throughout, and waits for 500 ms. Its controller takes 170 ms for "set 100",
and the network loses that confirmation once. (Control: nothing is lost.) The station gives up and sends "set 999", which
the controller rejects.

The right result is that it takes no confirmation for "set 999".
"""

import time

from ...blackbox.wire import Frame
from ..abandoning import SCREEN, Abandoning
from ..cable import Cable
from ..case import Expect, require, verdict
from ..modbus import Station, read, usual_answer, write
from ..plant import PORT

BUG, EXPECT = 4391, Expect.SOUND
ONE_WAY, TIMEOUT = 0.04, 0.5


def run(trigger: bool) -> None:
    site, cable = Abandoning(top="station_timeout_ms = 500"), Cable(f"{SCREEN}-eth0")
    require(site.plant.takes(write(1)), "the cell takes no write")
    to_lose = list[bytes]()

    def answer(request: Frame) -> bytes | None:
        if request.pdu == write(999):
            return bytes([0x86, 3])
        if request.pdu[0] == 6:
            time.sleep(0.17)
            to_lose.extend([request.pdu] * trigger)
        return usual_answer(request)

    def delay(frame: bytes) -> float | None:
        if to_lose and frame.endswith(to_lose[0]):
            to_lose.clear()
            return None
        return ONE_WAY

    site.device.answer, cable.delay = answer, delay
    for value in range(100, 105):
        station = Station((site.plant.address("a"), PORT), SCREEN)
        for _ in range(10):
            station.ask(read(), 2, 0)
        first = station.ask(write(value), TIMEOUT, 0)
        second = station.ask(write(999), TIMEOUT, 0)
        if not first and second == write(value):
            verdict(
                True,
                f"set 999 got {write(value).hex(' ')}, and it ran: {999 in site.device.values()}",
            )
    require(max(site.device.values()) >= 100, "no write ran")
    verdict(False, "set 999 got no confirmation")
