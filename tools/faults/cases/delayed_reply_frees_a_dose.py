"""A device takes 380 ms over one poll, and a switch then keeps the reply for 150 ms, which is too short
for TCP to repeat it. Stock libmodbus has timed out, and is a reply behind. It gives a dose at a
`run_once` address, reads the wrong reply, and tries again.

The right result is that the dose runs once. In the control the device takes the whole 530 ms.
"""

import contextlib
import socket
import threading
import time

from ...blackbox.wire import Frame
from ..abandoning import SCREEN, SCREEN_ADDRESS
from ..case import Expect, shell, verdict
from ..modbus import read, usual_answer
from ..network import inside
from ..repeated_doses import RepeatedDoses
from ..stock_clients import Libmodbus

BUG, EXPECT = 4370, Expect.SOUND
SLOW = 11


def run(trigger: bool) -> None:
    site = RepeatedDoses()

    def stall(is_stalled: bool) -> None:
        rate = "rate 8bit burst 100" if is_stalled else "rate 1gbit burst 100000"
        shell(f"tc qdisc replace dev {SCREEN}-eth0 root handle 1: tbf {rate} limit 100000")
        # This uses up the bucket, or sets the queue going again.
        with inside("plc"), socket.socket(type=socket.SOCK_DGRAM) as sock:
            sock.sendto(bytes(50), (SCREEN_ADDRESS, 9))

    def answer(request: Frame) -> bytes | None:
        if request.pdu == read(SLOW):
            if trigger:
                threading.Timer(0.3, stall, [True]).start()
                threading.Timer(0.52, stall, [False]).start()
            time.sleep(0.38 if trigger else 0.53)
        return usual_answer(request)

    def stage(dose: int) -> bool:
        with contextlib.closing(Libmodbus(site.address)) as station:
            if not all(station.poll() for _ in range(20)) or station.poll(SLOW):
                return False
            time.sleep(1)
            is_behind = not station.poll()
            for _ in range(2):
                is_behind &= not station.write(dose)
                time.sleep(0.6)
            return is_behind

    site.device.answer = answer
    stall(False)
    runs = site.count_runs(stage)
    verdict(runs > 1, f"the dose ran {runs} times")
