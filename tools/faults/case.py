"""What every case needs. A case runs with its own network, mounts and processes, which end with it."""

import enum
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, TypeVar

T = TypeVar("T")


class Expect(enum.Enum):
    """What a case shows on today's program."""

    SOUND = "the bug is fixed"
    FAULT = "the bug is open, and shows every time"


class Result(enum.IntEnum):
    """A case's exit status. Python's own failures give 1 or 2, so they pass for neither verdict."""

    SOUND = 0
    FAULT = 10
    UNSTAGED = 11


def verdict(is_faulty: object, figure: str) -> NoReturn:
    """Ends the case."""
    end(Result.FAULT if is_faulty else Result.SOUND, figure)


def require(condition: T | None, otherwise: str) -> T:
    """Ends the case without a verdict if one of its steps could not be staged."""
    if not condition:
        end(Result.UNSTAGED, f"not staged: {otherwise}")
    return condition


def end(result: Result, words: str) -> NoReturn:
    print(words, flush=True)
    # This may be any thread, and the others never end.
    os._exit(result)


def within(seconds: float, look: Callable[[], T], gap: float = 0.1) -> T:
    """The first true result of `look`, or its last."""
    give_up_at = time.monotonic() + seconds
    while not (result := look()) and time.monotonic() < give_up_at:
        time.sleep(gap)
    return result


def background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def take_priority() -> None:
    """Puts the case and all that it then starts ahead of other work, where milliseconds decide."""
    if os.environ.get("CROWDED"):
        return
    os.setsid()
    os.nice(-20)
    # Such a kernel shares the cores among sessions first, whatever their processes' priority.
    if (group := Path("/proc/self/autogroup")).exists():
        group.write_text("-20")


def folder() -> Path:
    """A new folder in memory, so that the machine's disk plays no part."""
    return Path(tempfile.mkdtemp(dir="/run"))


def on(host: str | None) -> list[str]:
    """What to put before a command for it to run on `host`."""
    return ["ip", "netns", "exec", host] if host else []


def shell(script: str, host: str | None = None, cwd: Path | None = None) -> str:
    """Runs a script that must succeed, and returns what it printed."""
    command = [*on(host), "sh", "-ec", script]
    done = subprocess.run(command, check=False, cwd=cwd, capture_output=True, text=True)
    require(done.returncode == 0, f"`{script}` failed: {done.stderr}")
    return done.stdout
