"""An export's value from before its range is edited.

The right result is that `qgate verify` fails the file, or that a search doesn't show that value.
"""

from ..case import Expect, verdict
from .export_takes_edited_old_value import search_edited_export

BUG = 94
EXPECT = Expect.FAULT


def run(trigger: bool) -> None:
    old = [line.get("old_values") for line in search_edited_export(trigger)]
    verdict([900] in old, f"`verify` passes the file, whose old values are {old}")
