"""Decides whether a case's result is the expected one."""

from .case import Expect, Result


def complaint(expected: Expect, status: int) -> str | None:
    """What is wrong if a case ends with this exit status."""
    if status == Result.SOUND:
        is_stale = expected == Expect.FAULT
        return "it passed; update its EXPECT and the known issues" if is_stale else None
    if status == Result.FAULT:
        return "it showed its fault" if expected == Expect.SOUND else None
    return "it came to no verdict"
