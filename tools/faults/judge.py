"""Decides whether a case's result is the expected one, and whether the known issues are up to date."""

import re

from .case import Expect, Result


def complaint(expected: Expect, status: int) -> str | None:
    """What is wrong if a case ends with this exit status."""
    if status == Result.SOUND:
        is_stale = expected == Expect.FAULT
        return "it passed; update its EXPECT and the known issues" if is_stale else None
    if status == Result.FAULT:
        return "it showed its fault" if expected == Expect.SOUND else None
    return "it came to no verdict"


def known_issues(page: str) -> set[int]:
    """The numbers of the bugs that the page lists, each at the end of its line."""
    lists = re.findall(r"\(([\d, ]+)\)\.?$", page, re.MULTILINE)
    return {int(number) for numbers in lists for number in numbers.split(",")}
