"""A station's link keeps losing the node's packets for a moment. For 4 s it also loses each copy of
a command. The station waits for 3.2 s, and closes.

The right result is that the command never runs. In the control, only the command's copies are lost.
"""

import contextlib
import time

from ..abandoning import OLD, SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, background, require, shell, verdict, within
from ..modbus import Station, read, write
from ..network import lose
from ..plant import PORT

BUG, EXPECT = 1809, Expect.SOUND
PROBES = f"{SCREENS_CABLE[1]} tcp sport {PORT}"
COMMAND_AND_CLOSE = f"{SCREENS_CABLE[0]} tcp flags & (psh | fin) != 0"


def run(trigger: bool) -> None:
    site = Abandoning()
    screens = [site.screen(site.plant.address("a"))]
    time.sleep(2)

    def flap() -> None:
        while True:
            shell(f"nft 'add rule bridge flaps lose {PROBES} drop'")
            time.sleep(0.2)
            shell("nft flush chain bridge flaps lose")
            time.sleep(0.28)

    def dial() -> Station | None:
        # TCP repeats a handshake after whole seconds, so every try can fall into a flap.
        with contextlib.suppress(OSError):
            return Station((site.plant.address("a"), PORT), SCREEN)
        return None

    def runs_late() -> bool:
        screen = screens.pop() if screens else require(within(60, dial), "no connection")
        # An answer that came later would pass for the write's.
        require(screen.ask(read(), 60), "the poll got no answer")
        time.sleep(3)
        shell(f"nft 'add rule bridge faults lose {COMMAND_AND_CLOSE} drop'")
        require(not screen.ask(write(OLD), 3.2), "a write passed the cut")
        screen.sock.close()
        time.sleep(0.8)
        require(OLD not in site.device.values(), "a write passed the cut")
        shell("nft flush chain bridge faults lose")
        return within(4.5, lambda: OLD in site.device.values())

    lose()
    shell("nft 'table bridge flaps { chain lose { type filter hook forward priority 1; }; }'")
    if trigger:
        background(flap)
    # A stall of this machine can spoil a try.
    is_faulty = any(runs_late() for _ in range(3 if trigger else 1))
    verdict(is_faulty, f"the controller received {site.device.values()}")
