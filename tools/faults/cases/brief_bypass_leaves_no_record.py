"""A guarded mixer's cable is on the stations' switch only until a node has called its path cut,
which takes three checks. It takes a write there, and sends no broadcast, since it and the station
know each other's hardware addresses.

The right result is a report that doesn't call that time guarded. A routine probe may come just
then, so the case takes four tries. The control leaves the cable there until a node has seen it.
"""

from ..bypass import guarded_retrofit, introduce, is_guarded_since, move_mixer, names_a_bypass, now
from ..case import Expect, require, verdict, within
from ..modbus import Station, write
from ..plant import FLOOR, PATIENCE
from ..retrofit import PLACES

BUG, EXPECT = 1861, Expect.SOUND


def run(trigger: bool) -> None:
    plant, mixer = guarded_retrofit()
    introduce()

    def is_cut() -> bool:
        log = (plant.folder / "a.log").read_text()
        return log.rfind("a controller is cut") > log.rfind("a controller is back")

    for value in range(2, 6 if trigger else 3):
        is_whole = within(PATIENCE, lambda: not is_cut() and is_guarded_since(plant, now()), 1)
        require(is_whole, "a lapse doesn't end")
        start = now()
        with move_mixer():
            Station(PLACES["mixer"], FLOOR).ask(write(value), 5)
            require(within(PATIENCE, is_cut), "no path is cut")
            require(
                trigger or within(PATIENCE, lambda: names_a_bypass(plant), 1), "status sees none"
            )
        require(value in mixer.values(), "the write didn't reach the mixer")
        if not within(10, lambda: not is_guarded_since(plant, start), 1):  # noqa: B023
            verdict(True, "a time with a write past the gate is guarded throughout")
    verdict(False, "each bypass has its lapse")
