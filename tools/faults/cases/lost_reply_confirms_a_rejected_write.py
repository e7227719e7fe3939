"""A station uses the id 0 throughout, and waits for 500 ms. The network loses the confirmation of "set 100" and its
repeats until then, while probes pass. (Control: nothing is lost.) The station gives up and sends "set 999", which the
controller rejects.

The right result is that it takes no confirmation for "set 999".
"""

from ...blackbox.wire import Frame
from ..abandoning import SCREENS_CABLE, Abandoning
from ..case import Expect, require, verdict, within
from ..modbus import usual_answer, write
from ..network import lose

BUG, EXPECT = 4032, Expect.SOUND


def answer(request: Frame) -> bytes | None:
    return bytes([0x86, 3]) if request.pdu == write(999) else usual_answer(request)


def run(trigger: bool) -> None:
    site = Abandoning()
    site.device.answer = answer
    require(site.plant.takes(write(1)), "the cell takes no write")

    def attempt() -> bool:
        station = site.screen_without_ids("a")
        if trigger:
            # Two headers, the option for timestamps, and a confirmation.
            lose(f"{SCREENS_CABLE[1]} ip length 64")
        runs = site.device.values().count(100)
        # It waits twice as long, in case this machine stalls the node.
        station.ask(write(100), 1, 0)
        lose()
        second = station.ask(write(999), 3, 0)
        if second and second[0] == 6:
            verdict(True, f"set 999 got {second.hex(' ')}")
        return site.device.values().count(100) > runs

    require(within(30, attempt), "the first write never ran")
    verdict(False, "set 999 got no confirmation")
