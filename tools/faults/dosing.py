"""The plant of the cases in which a station's TCP keeps a `run_once` dose past its timeout."""

import contextlib
import select
import time
from collections.abc import Callable
from typing import NoReturn

from .abandoning import SCREEN, Abandoning
from .case import require, shell, verdict, within
from .modbus import Station, read, write
from .plant import PORT

DOSES = range(100, 104)


class Dosing(Abandoning):
    """The screen's TCP lacks one option."""

    def __init__(self, option: str) -> None:
        super().__init__('run_once = ["holding 0"]')
        require(self.plant.takes(write(1, 5)), "no write was taken")
        shell(f"echo 0 > /proc/sys/net/ipv4/{option}", SCREEN)

    def judge_doses(self, dose: Callable[[Station, int], bool]) -> NoReturn:
        """Has each of some new hosts `dose`, and retry if that says that it got no answer."""
        for value in DOSES:
            source = f"10.9.0.{value}"
            shell(f"ip addr add {source}/24 dev eth0", SCREEN)
            screen = Station((self.plant.address("a"), PORT), SCREEN, source)
            require(screen.ask(read()), "a poll got no answer")
            if not dose(screen, value):
                time.sleep(1.2)
                with contextlib.suppress(OSError):
                    while select.select([screen.sock], [], [], 0)[0] and screen.sock.recv(999):
                        pass
                screen.ask(write(value), 2)
            screen.sock.close()
        within(2, lambda: DOSES[-1] in self.device.values())
        runs = [self.device.values().count(it) for it in DOSES]
        require(max(runs), "no dose ran")
        verdict(max(runs) > 1, f"the doses ran {runs} times")
