"""A station has counted 300 ids. Its node's cable is cut for a second just as a write's confirmation
leaves. If its connection breaks, it sends the same frame on a new one.

The right result is that the write runs once, and that the station gets the confirmation.
"""

from ..abandoning import OLD, SCREEN, Abandoning
from ..case import Expect, require, shell, verdict, within
from ..modbus import Station, read, write
from ..plant import NODES, PORT

BUG = 451
EXPECT = Expect.SOUND

REGISTER = 41
# The first packet that confirms a write to that register sets off the cut.
CUT = f"""table bridge blip {{
set cut {{ type ifname; flags dynamic,timeout; timeout 1s; }};
set done {{ type ifname; flags dynamic; }};
chain blip {{ type filter hook forward priority 0; iifname @cut drop; oifname @cut drop;
tcp sport {PORT} tcp doff 8 @th,312,24 0x06{REGISTER:04x} iifname != @done \
add @cut {{ iifname }} add @done {{ iifname }} drop; }}; }}"""


def run(trigger: bool) -> None:
    site = Abandoning()
    address = site.plant.address(max(set(NODES) - {site.plant.leader()}))
    screen, command = site.screen(address), write(OLD, REGISTER)
    for _ in range(300):
        screen.ask(read())
    if trigger:
        shell(f"nft '{CUT}'")
    answers = []

    def has_run() -> bool:
        """A loaded machine may drop the write."""
        answers.append(screen.ask(command, wait=5))
        return OLD in site.device.values()

    require(within(30, has_run), "the write never arrived")
    is_confirmed = answers[-1] or within(
        10, lambda: Station((address, PORT), SCREEN).ask(command, 3, screen.transaction)
    )
    runs = site.device.values().count(OLD)
    verdict(runs > 1 or not is_confirmed, f"it ran {runs} times; confirmed: {bool(is_confirmed)}")
