"""pymodbus keeps one connection, polls, and repeats its doses at a `run_once` address. One reply is lost, and
TCP repeats it in time. Later its node is paused under a poll until that has timed out. (Control: neither.)

The right result is that it can repeat its doses after each. After the pause that takes a new connection,
which the gate must bring about.
"""

from signal import SIGCONT, SIGSTOP

from ..abandoning import SCREENS_CABLE
from ..case import Expect, require, verdict
from ..modbus import Address
from ..network import lose
from ..repeated_doses import RepeatedDoses
from ..stock_clients import Pymodbus

BUG, EXPECT = 4030, Expect.SOUND
TIMES = 3


def run(trigger: bool) -> None:
    site = RepeatedDoses()
    station = Pymodbus(site.address)

    def give(_: Address, dose: int) -> None:
        for _time in range(TIMES):
            station.poll()
            station.write(dose)

    def give_after_a_loss(to: Address, dose: int) -> None:
        if trigger:
            lose(f"{SCREENS_CABLE[1]} tcp flags & psh == psh quota until 100 bytes")
        give(to, dose)

    require(site.can_repeat(give, TIMES), "it could never repeat a dose")
    after_loss = site.can_repeat(give_after_a_loss, TIMES)
    if trigger:
        site.plant.signal(site.node, SIGSTOP)
        require(not station.poll(), "a paused node answered")
        site.plant.signal(site.node, SIGCONT)
    after_pause = site.can_repeat(give, TIMES)
    words = f"it repeats after the loss: {after_loss}, and after the pause: {after_pause}"
    verdict(not (after_loss and after_pause), words)
