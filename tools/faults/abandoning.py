"""The plant of the cases in which a station gives up on a command during a cut."""

import contextlib
import time
from collections.abc import Callable
from typing import NoReturn

from ..blackbox.wire import Frame
from .case import require, shell, verdict, within
from .modbus import Device, Station, receive, usual_answer, write
from .network import lose, plug
from .plant import NETWORK_DEVICE, PORT, Plant, cell, controller
from .pulse import Pulse

SCREEN, SCREEN_ADDRESS = "screen", "10.9.0.21"
SCREENS_CABLE = (f'iifname "{SCREEN}-eth0"', f'oifname "{SCREEN}-eth0"')
# Two headers, the option for timestamps, and a write of one register.
COMMANDS = f"{SCREENS_CABLE[0]} ip length 64"
OLD, NEW = 100, 200
# A node that stands still for less than this has no cause to suspect a cut.
STALL_MIN = 0.15


def stall_uplink(host: str, is_stalled: bool) -> None:
    """Has `host` keep its frames, or deliver them all."""
    rate = "rate 8bit burst 100" if is_stalled else "rate 1gbit burst 100000"
    shell(f"tc qdisc replace dev eth0 root handle 1: tbf {rate} limit 100000", host)
    # This uses up the bucket, or sets the queue going again.
    shell("bash -c 'printf %050d 0 > /dev/udp/10.9.0.1/9'", host)


class Abandoning:
    """A running cell, and a host for the screen that will give up."""

    def __init__(self, settings: str = "", top: str = "") -> None:
        plug("plc", f"{NETWORK_DEVICE[0]}/24")
        plug(SCREEN, f"{SCREEN_ADDRESS}/24")
        self.device = Device(NETWORK_DEVICE, "plc")
        oven = controller(address=NETWORK_DEVICE, settings=settings)
        self.plant = Plant(cell(controllers=oven), f"deadline_ms = 1000\n{top}", on_network=True)
        self.plant.start_all()

    def screen(self, address: str, port: int = PORT) -> Station:
        """A connection on which a write has been answered."""
        station = Station((address, port), SCREEN)
        require(station.ask(write(1)), "the first write got no answer")
        return station

    def screen_without_ids(self, node: str) -> Station:
        """A connection to `node` that has sent nothing but id 0 for a second."""
        screen = self.screen(self.plant.address(node))
        for _ in range(10):
            screen.ask(write(1), transaction=0)
            time.sleep(0.1)
        return screen

    def cut_as_it_runs(self, value: int) -> None:
        """Has the screen's cable cut once, just before the controller confirms that value."""

        def answer(request: Frame) -> bytes | None:
            if request.pdu == write(value):
                self.device.answer = usual_answer
                lose(*SCREENS_CABLE)
            return usual_answer(request)

        self.device.answer = answer

    def judge_two_writes(self, screen: Station, transaction: int, trigger: bool) -> NoReturn:
        """A cut catches the confirmation of one write, and the screen sends another under its id."""
        if trigger:
            self.cut_as_it_runs(OLD)
        is_confirmed = screen.ask(write(OLD), transaction=transaction, wait=1)
        require(OLD in self.device.values() and bool(is_confirmed) != trigger, "the cut missed")
        reply = None
        with contextlib.suppress(OSError):
            screen.send(write(NEW), transaction)
            lose()
            screen.sock.settimeout(4)
            reply = receive(screen.sock)
        has_run = within(2, lambda: NEW in self.device.values())
        verdict(reply is not None and not has_run, f"the station gets {reply} for its second write")

    def give_up(self, screen: Station) -> None:
        """The command stays in the screen's TCP."""
        require(not screen.ask(write(OLD), wait=0.3), "a write passed the cut")
        with contextlib.suppress(OSError):
            screen.sock.close()

    def judge_rounds(self, count_lost: Callable[[], int], rounds: int = 1) -> NoReturn:
        """For a plant with no fault, in which `count_lost` writes through node a. A stall of this
        machine is a pause of that node, so a loss is excused if another host's polls showed one."""
        pulse = Pulse(self.plant.station("a"))
        excused, give_up_at = 0, time.monotonic() + 90
        while rounds:
            require(time.monotonic() < give_up_at, f"stalls spoilt {excused} rounds")
            start = time.monotonic()
            lost = count_lost()
            stall = pulse.longest_gap(start, time.monotonic())
            if lost and stall < STALL_MIN:
                verdict(True, f"{lost} writes were lost, and no stall took over {stall:.3f} s")
            excused, rounds = (excused + 1, rounds) if lost else (excused, rounds - 1)
        verdict(False, f"no write was lost, apart from {excused} rounds with a stall")

    def judge(self, node: str) -> NoReturn:
        """Call this once the cut has healed. Another station then writes through `node`."""
        within(8, lambda: OLD in self.device.values())
        is_served = within(30, lambda: self.plant.station(node).ask(write(NEW), wait=2))
        require(is_served, "the cell takes no writes after the cut")
        verdict(OLD in self.device.values(), f"the controller received {self.device.values()}")
