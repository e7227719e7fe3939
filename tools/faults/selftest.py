"""Shows that the runner can fail."""

import unittest

from .case import Expect, Result
from .judge import complaint, known_issues


class JudgeTest(unittest.TestCase):
    def test_only_the_expected_verdicts_pass(self) -> None:
        passing = {
            (expected, status)
            for expected in Expect
            for status in [*Result, 1, 2, -9]
            if complaint(expected, status) is None
        }
        wanted = {
            (Expect.SOUND, Result.SOUND),
            (Expect.FAULT, Result.FAULT),
            (Expect.FAULT_AT_TIMES, Result.FAULT),
            (Expect.FAULT_AT_TIMES, Result.SOUND),
        }
        self.assertEqual(passing, wanted)

    def test_only_numbers_that_end_a_line_count(self) -> None:
        page = "- B (2).\n- C (3) and\n  D (4, 5)\n- E. See bug 6.\n"
        self.assertEqual(known_issues(page), {2, 4, 5})
