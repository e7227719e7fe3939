"""A node's folder has signed writes that its archive lacks, and all nodes are stopped.

The right result is that `archive` refuses those records, and takes them with `--without-quorum`. In the
control the nodes run, and it takes them without that flag.
"""

from ..case import Expect, require, verdict, within
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PATIENCE, Plant

BUG, EXPECT = 4004, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()

    def is_archived(place: str, *flags: str) -> bool:
        (plant.folder / place).mkdir(exist_ok=True)
        done = plant.qgate("archive", FILE, "a", "--to", place, *flags)
        has_write = "= 77" in plant.qgate("log", place).stdout
        if has_write and done.returncode:
            verdict(True, f"a run that failed has added records: {done.stderr}")
        return has_write

    require(plant.takes(write(77)), "no write passes")
    if not within(PATIENCE, lambda: is_archived("first"), 1):
        verdict(True, "a healthy cell's write is never archived")
    if not trigger:
        verdict(False, "the quorum's word is enough")
    plant.stop_all()
    by_default, by_hand = is_archived("second"), is_archived("second", "--without-quorum")
    verdict(by_default or not by_hand, f"archived by default: {by_default}; by hand: {by_hand}")
