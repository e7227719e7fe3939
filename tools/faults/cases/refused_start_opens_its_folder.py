"""A node is started without `CAP_NET_RAW`, which it needs (control: with it).

The right result is that it refuses before it writes a checkpoint, since that converts an old folder.
"""

from ..case import Expect, require, verdict, within
from ..plant import PATIENCE, Plant

BUG, EXPECT = 4074, Expect.SOUND
UNPRIVILEGED = ["setpriv", "--bounding-set=-net_raw", "--inh-caps=-net_raw"]


def run(trigger: bool) -> None:
    plant = Plant(on_network=True)
    plant.start("a", under=UNPRIVILEGED if trigger else [])

    def is_opened() -> bool:
        return any((plant.folder / "a").rglob("checkpoint*"))

    if trigger:
        require(plant.processes["a"].wait(PATIENCE), "it didn't refuse")
        verdict(is_opened(), f"it refused, and had opened the folder: {is_opened()}")
    require(within(PATIENCE, is_opened), "a start leaves no checkpoint")
    verdict(False, "it started")
