"""A station has counted 300 ids. Its node's cable is cut for a second just as a write's confirmation
leaves. If its connection breaks, it sends the same frame on a new one.

The right result is that the write runs once. The station gets the confirmation on its first
connection, or else its resend gets silence and is logged as a duplicate.
"""

from ..abandoning import OLD, SCREEN, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import Station, read, write
from ..network import cut_at_confirmation
from ..plant import NODES, PORT

BUG = 451
EXPECT = Expect.SOUND
REGISTER = 41


def run(trigger: bool) -> None:
    site = Abandoning()
    address = site.plant.address(max(set(NODES) - {site.plant.leader()}))
    screen, command = site.screen(address), write(OLD, REGISTER)
    for _ in range(300):
        screen.ask(read())
    if trigger:
        cut_at_confirmation((address, PORT), REGISTER, 1000)
    answers = []

    def has_run() -> bool:
        """A loaded machine may drop the write."""
        answers.append(screen.ask(command, wait=5))
        return OLD in site.device.values()

    require(within(30, has_run), "the write never arrived")

    def is_held_back() -> bool:
        answer = Station((address, PORT), SCREEN).ask(command, 3, screen.transaction)
        return not answer and any(it.get("reason") == "duplicate" for it in site.plant.log())

    has_ended = bool(answers[-1] or within(20, is_held_back))
    runs = site.device.values().count(OLD)
    verdict(runs > 1 or not has_ended, f"it ran {runs} times; confirmed or held back: {has_ended}")
