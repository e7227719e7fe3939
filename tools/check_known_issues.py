#!/usr/bin/env python3
"""Checks that the known issues and the tests that are expected to fail name the same bugs.

Such a test is a fault case whose EXPECT isn't SOUND, or a Rust test with `should_panic` under the
comment `// Open bug N.` A line of the list ends with its bugs' numbers in brackets. So does an
assumption that has a test.
"""

import re
import subprocess
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def numbers_of(line: str) -> set[int]:
    found = re.search(r"\(([\d, ]+)\)\.?$", line)
    return set(map(int, found[1].split(","))) if found else set()


def items(text: str) -> list[str]:
    return [line.removesuffix(" |") for line in text.splitlines() if line.startswith(("- ", "| "))]


def items_under(heading: str, page: str) -> list[str]:
    return items(page.partition(f"\n## {heading}\n")[2])


def expected_failures(path: str, source: str) -> Iterator[int | None]:
    """The bug of each in a file, or None for one that names none."""
    if path.endswith(".rs"):
        for number in re.findall(r"(?:// Open bug (\d+)\.\n\s*)?#\[should_panic", source):
            yield int(number) if number else None
    elif "Expect.FAULT" in source:
        found = re.search(r"^BUG\b.*?= (\d+)", source, re.MULTILINE)
        yield int(found[1]) if found else None


def complaints(
    readme: str, lesser: str, promises: str, sources: Mapping[str, str]
) -> Iterator[str]:
    issues = items_under("Known issues", readme) + items(lesser)
    lines = issues + items_under("Assumptions", promises)
    listed = {number for line in lines for number in numbers_of(line)}
    tested = {(bug, path) for path, it in sources.items() for bug in expected_failures(path, it)}
    yield from (f"this known issue names no bug: {it}" for it in issues if not numbers_of(it))
    for bug, path in tested:
        if bug is None:
            yield f"{path} has an expected failure that names no bug"
        elif bug not in listed:
            yield f"{path} expects bug {bug}, which has no line"
    for bug in listed - {bug for bug, _ in tested}:
        yield f"bug {bug} has a line, and no test that is expected to fail"


def main() -> int:
    command = ["git", "ls-files", "*.rs", "tools/faults/cases/*.py"]
    paths = subprocess.check_output(command, cwd=ROOT, text=True).splitlines()
    readme, lesser, promises = (
        (ROOT / name).read_text()
        for name in ("README.md", "docs/known-issues.md", "docs/promises.md")
    )
    sources = {it: (ROOT / it).read_text() for it in paths}
    found = sorted(complaints(readme, lesser, promises, sources))
    sys.stderr.writelines(f"{it}\n" for it in found)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
