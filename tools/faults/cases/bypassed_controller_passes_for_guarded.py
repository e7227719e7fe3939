"""A guarded mixer is plugged into the stations' switch while the nodes are stopped.

The right result is that `status` calls that a bypass, and that `release --undo` is refused.
"""

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, write
from ..plant import FILE, NODES, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1338, Expect.SOUND


def run(trigger: bool) -> None:
    plant = retrofit(oven="", mixer="")
    for name in ("oven", "mixer"):
        Device(PLACES[name], name)
    plant.start_all().stop_all()
    if trigger:
        shell("ip link set mixer-eth0 master front")
    for node in NODES:
        plant.start(node)
    require(plant.takes(write(1)), "the oven takes no write")
    patience = PATIENCE if trigger else 3
    is_named = within(patience, lambda: "past the gate" in plant.qgate("status", FILE).stdout)
    is_refused = plant.qgate("release", FILE, "--cell", "paint", "--undo").returncode != 0
    is_faulty = {is_named, is_refused} != {trigger}
    verdict(is_faulty, f"status names a bypass: {is_named}; --undo is refused: {is_refused}")
