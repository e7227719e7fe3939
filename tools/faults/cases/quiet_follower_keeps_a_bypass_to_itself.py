"""A follower is cut off for one write, and fetches it afterwards (control: it isn't cut off). The
cell then stays quiet. A spare with the mixer's address comes up where only that node hears it.

The right result is that the log soon has the bypass.
"""

import time

from ..bypass import command, guarded_retrofit, is_guarded_since, now
from ..case import Expect, require, shell, verdict, within
from ..network import lose, plug
from ..plant import NODES, PATIENCE
from ..retrofit import PLACES

BUG, EXPECT = 2221, Expect.SOUND


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()
    follower = next(it for it in reversed(NODES) if it != plant.leader())
    if trigger:
        shell(f"ip link set {follower}-eth0 down")
    time.sleep(3)
    require(within(PATIENCE, lambda: command(2)), "the mixer takes no write")
    time.sleep(3)
    shell(f"ip link set {follower}-eth0 up")
    plant.await_health()
    others = ", ".join(f'"{it}-eth0"' for it in NODES if it != follower)
    lose(f'iifname "spare-eth0" oifname {{ {others} }}')
    start = now()
    plug("spare", f"{PLACES['mixer'][0]}/24")
    seen = plant.folder / follower / "guarded"
    require(
        within(PATIENCE, lambda: seen.exists() and b"mixer" in seen.read_bytes()), "no sighting"
    )
    is_noted = within(20, lambda: not is_guarded_since(plant, start), 1)
    verdict(not is_noted, f"a report knows of the bypass that one node saw: {is_noted}")
