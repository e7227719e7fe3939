"""While node c is down, Eve applies a revision. Her token then expires (control: it lasts), and c returns.
With the trigger, node b is down by then, so that only the chain bears a out.

The right result is that c comes to run her revision.
"""

from ..administrators import hire, revisions
from ..case import Expect, require, verdict, within
from ..modbus import Device
from ..plant import DEVICE, FILE, PATIENCE, Plant

BUG, EXPECT = 4071, Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    plant = Plant().start_all()
    eve = hire(plant, "eve", "--expires", "40s" if trigger else "1d")
    plant.stop("c")
    eve.appoint("heir")
    eve.qgate("apply", FILE, "--reason", "Another joins")
    require(within(PATIENCE, lambda: revisions(plant)[:2] == [2, 2]), "she was too late")
    if trigger:
        require(within(PATIENCE, lambda: not eve.is_admitted(), 1), "her token doesn't expire")
        plant.stop("b")
    plant.start("c")
    has_it = within(PATIENCE, lambda: revisions(plant)[2] == 2)
    verdict(not has_it, f"the nodes run revisions {revisions(plant)}")
