"""A station without SACK polls with no pause, and answers every probe. It sends a command into a cut
of over a second, and gives it up. TCP's repeat of the command is the first packet to get through.

The right result is that the command never runs. In the control, the station has once been idle.
"""

import itertools
import socket
import time

from ..abandoning import OLD, SCREEN, SCREENS_CABLE, Abandoning
from ..case import Expect, require, shell, take_priority, verdict, within
from ..modbus import Station, read, write
from ..network import lose
from ..plant import PORT

BUG, EXPECT = 1808, Expect.SOUND
# The switch loses packets with this TTL, so the cut begins with no pause in the polls.
LOST_TTL = 33
ALL_BUT_COMMANDS = f"{SCREENS_CABLE[0]} ip length != 64"


def run(trigger: bool) -> None:
    take_priority()
    site, hosts = Abandoning(), itertools.count(100)
    require(site.plant.takes(write(1)), "a healthy cell took no write")
    shell("echo 0 > /proc/sys/net/ipv4/tcp_sack", SCREEN)

    def runs_late() -> bool:
        lose(f"ip ttl {LOST_TTL}")
        source = f"10.9.0.{next(hosts)}"
        shell(f"ip addr add {source}/24 dev eth0", SCREEN)
        screen = Station((site.plant.address("a"), PORT), SCREEN, source)
        with screen.sock:
            screen.ask(read())
            time.sleep(0 if trigger else 3)
            ends_at = time.monotonic() + 1
            while time.monotonic() < ends_at:
                screen.ask(read())
            screen.sock.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, LOST_TTL)
            require(not screen.ask(write(OLD), 1), "a write passed the cut")
            lose(ALL_BUT_COMMANDS)
            return within(1 if trigger else 4, lambda: OLD in site.device.values())

    # A stall of this machine is a pause that the node remembers, so each try has its own address.
    is_faulty = within(30 if trigger else 0, runs_late)
    verdict(is_faulty, f"after {next(hosts) - 100} tries the controller has {site.device.values()}")
