"""A bypass is mended while one node is away, and the mixer then takes a write. That node has lost
its isolated link, has lost its other link, is paused or is killed, each in a round of its own. In
the control it stays.

The right result is that the write's value is still certain once that node has returned.
"""

import json
import time
from collections.abc import Callable
from signal import SIGCONT, SIGSTOP

from ..bypass import command, guarded_retrofit, is_guarded_since, now
from ..case import Expect, require, shell, verdict, within
from ..plant import CELL, FILE, PATIENCE

BUG, EXPECT = 1868, Expect.SOUND
IS_LONG = True
Step = Callable[[], object]


def run(trigger: bool) -> None:
    plant, _ = guarded_retrofit()

    def link(name: str) -> tuple[Step, Step]:
        return lambda: shell(f"ip link set {name} down"), lambda: shell(f"ip link set {name} up")

    def notes_of_c() -> int:
        return sum(it["event"] == "unguarded" and it["node"] == "c" for it in plant.log("--events"))

    def value() -> object:
        options = "--cell", CELL, "--controller", "mixer", "--format", "jsonl"
        return json.loads(plant.succeed("state", FILE, *options).splitlines()[0])["value"]

    def doubts(written: int, leave: Step, come_back: Step) -> bool:
        before = notes_of_c()
        shell("ip link set mixer-eth0 master front")
        require(within(PATIENCE, lambda: notes_of_c() > before, 1), "node c notes no bypass")
        leave()
        shell("ip link set mixer-eth0 master isolated; bridge link set dev mixer-eth0 isolated on")
        require(within(PATIENCE, lambda: is_guarded_since(plant, now()), 1), "it doesn't end")
        # The other node's own end may follow.
        is_certain = within(PATIENCE, lambda: command(written) and value() == written, 1)
        time.sleep(2)
        require(is_certain and within(PATIENCE, lambda: command(written)), "no write is certain")
        come_back()
        plant.await_health()
        return within(8, lambda: value() != written, 1)

    ways: dict[str, tuple[Step, Step]] = {
        "its isolated link": link("c-eth1"),
        "its other link": link("c-eth0"),
        "a pause": (lambda: plant.signal("c", SIGSTOP), lambda: plant.signal("c", SIGCONT)),
        "a kill": (lambda: plant.kill("c"), lambda: plant.start("c")),
    }
    ways = ways if trigger else {"nothing": (int, int)}
    found = [way for written, way in enumerate(ways, 2) if doubts(written, *ways[way])]
    verdict(found, f"a node's return puts a later value in doubt after these: {found}")
