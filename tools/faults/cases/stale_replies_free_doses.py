"""Stock libmodbus falls a reply behind: after a pause of its node, after a cut that keeps a poll or its
reply, and after a second answer that follows exception 5. It polls on, gives a dose at a `run_once`
address, reads the wrong reply, and tries again. So does a UDP station after one slow poll.

The right result is that each dose runs once. The control leaves out the second try.
"""

import contextlib
import time
from collections.abc import Callable
from functools import partial
from signal import SIGCONT, SIGSTOP

from ...blackbox.wire import Frame
from ..abandoning import SCREEN, SCREENS_CABLE
from ..case import Expect, verdict
from ..datagrams import bound
from ..modbus import read, usual_answer, write
from ..network import lose
from ..repeated_doses import RepeatedDoses
from ..stock_clients import Libmodbus

BUG, EXPECT = 4030, Expect.SOUND
SLOW_POLL, LONG_COMMAND = read(11), write(9, 9)


def run(trigger: bool) -> None:
    site = RepeatedDoses("udp_stations = true")

    def answer(request: Frame) -> bytes | None:
        if request.pdu == LONG_COMMAND:
            early = Frame(request.transaction, request.unit, bytes([0x86, 5]))
            site.device.receipts[-1].connection.sendall(early.encode())
        time.sleep({LONG_COMMAND: 0.05, SLOW_POLL: 0.6}.get(request.pdu, 0))
        return usual_answer(request)

    def pause(station: Libmodbus) -> None:
        site.plant.signal(site.node, SIGSTOP)
        station.poll()
        site.plant.signal(site.node, SIGCONT)

    def cut(direction: str, station: Libmodbus) -> None:
        lose(f"{direction} tcp flags & psh == psh")
        station.poll()
        lose()

    def by_tcp(fall_behind: Callable[[Libmodbus], object], dose: int) -> bool:
        with contextlib.closing(Libmodbus(site.address)) as station:
            if not all(station.poll() for _ in range(20)):
                return False
            fall_behind(station)
            time.sleep(1.2)
            is_behind = not any([station.poll(), station.poll()])
            for _ in range(1 + trigger):
                station.write(dose)
                time.sleep(0.6)
            return is_behind

    def by_udp(dose: int) -> bool:
        polls = [read(10)] * 20
        with bound(SCREEN, ("0.0.0.0", 0)) as sock:
            pdus = [SLOW_POLL, *[*polls, write(dose)] * (1 + trigger), *polls]
            for number, pdu in enumerate(pdus, 1):
                sock.sendto(Frame(number, 1, pdu).encode(), site.address)
                with contextlib.suppress(OSError):
                    sock.recv(999)
                time.sleep(0.03)
        return True

    site.device.answer = answer
    ways: dict[str, Callable[[int], bool]] = {
        "pause": partial(by_tcp, pause),
        "kept poll": partial(by_tcp, partial(cut, SCREENS_CABLE[0])),
        "kept reply": partial(by_tcp, partial(cut, SCREENS_CABLE[1])),
        "udp": by_udp,
        "exception 5": partial(by_tcp, lambda it: it.write(9, 9)),
    }
    runs = {name: site.count_runs(stage) for name, stage in ways.items()}
    verdict(max(runs.values()) > 1, f"the doses ran {runs} times")
