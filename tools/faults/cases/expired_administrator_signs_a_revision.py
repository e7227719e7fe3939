"""Eve's token as an administrator expires. She sets her computer's clock back (control: she doesn't),
and signs a revision with a lasting token for herself. She brings it to node c in a bundle. Then she
empties c's folder, so that c starts on it. At last the owner applies the plant's files again.

The right result is that no other node takes her revision, and that the owner's doesn't take her token in.
"""

import re
import shutil
from signal import SIGHUP

from ..administrators import hire, revisions
from ..case import Expect, require, verdict, within
from ..clocks import Clock
from ..modbus import Device
from ..plant import DEVICE, FILE, PATIENCE, Plant

BUG, EXPECT = 4071, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    eve = hire(plant, "eve", "--expires", "20s")
    require(within(PATIENCE, lambda: not eve.is_admitted(), 1), "her token doesn't expire")
    under = Clock(-3600 if trigger else 0).under
    heir = eve.appoint("heir", under)
    applied = eve.qgate("apply", FILE, "--force", "--reason", "for good", under=under)
    hers, own = eve.laptop / "keys/revision", plant.folder / "keys/revision"
    if (signed := hers.read_bytes()) == (first := own.read_bytes()):
        require(not trigger, f"she has signed nothing: {applied.stdout}{applied.stderr}")
        verdict(heir.is_admitted(), "she has signed nothing")

    def has_refused(node: str) -> bool:
        return "has expired" in (plant.folder / f"{node}.log").read_text()

    # All the nodes share one key folder here, so only c is told to look.
    own.write_bytes(signed)
    plant.signal("c", SIGHUP)
    require(within(PATIENCE, lambda: has_refused("c") or 2 in revisions(plant)), "no reload")
    if 2 in revisions(plant):
        verdict(True, "c has taken her bundle")
    plant.stop("c")
    shutil.rmtree(plant.folder / "c")
    plant.start("c")
    require(within(PATIENCE, lambda: revisions(plant)[2] == 2), "c didn't start on hers")
    own.write_bytes(first)
    within(PATIENCE, lambda: has_refused("a") and has_refused("b") or 2 in revisions(plant)[:2])
    if revisions(plant)[:2] != [1, 1]:
        verdict(True, f"the nodes run revisions {revisions(plant)}")

    again = ["apply", FILE, "--reason", "As before", "--force"]
    for seen in re.findall(r"--after (\S+)", plant.qgate(*again).stderr):
        plant.qgate(*again, "--after", seen)
    require(within(PATIENCE, lambda: revisions(plant)[:2] == [3, 3]), "the owner can't apply")
    has_heir = "heir" in plant.succeed("revisions", FILE, "3") + (own.parent / "tokens").read_text()
    verdict(has_heir, f"the owner's revision has her token: {has_heir}")
