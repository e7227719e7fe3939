"""Commands print to a pipe whose reader has left, or to a full disk.

The right result is the exit status 2.
"""

import os
import subprocess

from ..case import Expect, folder, verdict
from ..plant import FILE, Plant

BUG = 80
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    plant = Plant()
    reader, pipe = os.pipe()
    if trigger:
        os.close(reader)
    full = os.open("/dev/full" if trigger else "/dev/null", os.O_WRONLY)
    statuses = set()
    for output in pipe, full:
        for words in ["init", FILE], ["bundle", FILE, "--to", str(folder())]:
            command = ["prlimit", "--core=0", os.environ["QGATE"], *words]
            done = subprocess.run(command, check=False, cwd=plant.folder, stdout=output)
            statuses.add(done.returncode)
    verdict(statuses != {2 if trigger else 0}, f"the exit statuses are {statuses}")
