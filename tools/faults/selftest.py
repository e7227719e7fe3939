"""Shows that the runner and the check of the known issues can fail."""

import unittest

from ..check_known_issues import complaints
from .case import Expect, Result
from .judge import complaint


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
        }
        self.assertEqual(passing, wanted)

    def test_each_line_needs_a_test_and_each_test_a_line(self) -> None:
        readme, lesser = "\n## Known issues\n- A (1, 2).\n", "- E (5).\n"
        promises = "\n## Assumptions\n- B.\n- C (3).\n"
        rust = "// Open bug {}.\n    #[should_panic]\n".format
        tests = {"a.rs": rust(1) + rust(3) + rust(5), "b.py": "BUG, EXPECT = 2, Expect.FAULT"}
        self.assertEqual(list(complaints(readme, lesser, promises, tests)), [])
        for line, test in [
            ("- D (4).", {}),
            ("- D (1) and more.", {}),
            ("", {"c.rs": rust(4)}),
            ("", {"c.rs": "#[should_panic]"}),
            ("", {"c.py": "BUG = 4\nEXPECT = Expect.FAULT"}),
            ("", {"b.py": "BUG, EXPECT = 2, Expect.SOUND"}),
        ]:
            for pages in (readme + line, lesser), (readme, lesser + line):
                self.assertEqual(len(list(complaints(*pages, promises, tests | test))), 1)
