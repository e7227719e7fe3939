"""Naming one bit of a register in one cell lifts the `Max` of the whole register there.

The steps are those of `cell_row_lifts_a_limit`, with a row for bit 15 of register 40 (control: 41).
A bit can have no limit, so the row can't restate the one that it displaces.

Right: 999.9 doesn't reach the oven, or `qgate init` refuses the list.
"""

from ..case import Expect
from .cell_row_lifts_a_limit import attempt

BUG = 1501
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    attempt(f"below zero,paint,oven,{40 if trigger else 41} bit 15,bool,,\n")
