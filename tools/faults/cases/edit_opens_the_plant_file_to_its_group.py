"""The plant file's group may read it. An access control list lets one engineer write to it too.
`import --onto --write` adds a controller.

The right result is that the engineer may still write to it, and that the group still may not. In the
control the file has no such list.
"""

import os
import struct
import subprocess

from ..case import Expect, require, verdict
from ..plant import FILE, Plant

BUG, EXPECT = 4076, Expect.FAULT
ENGINEER, MEMBER, GROUP, NOBODY = 1234, 1235, 1300, 0xFFFFFFFF
# The owner, the engineer, the group, the mask and the rest, as `setfacl -m u:1234:rw` leaves them.
ENTRIES = [(1, 6, NOBODY), (2, 6, ENGINEER), (4, 4, NOBODY), (16, 6, NOBODY), (32, 0, NOBODY)]


def run(trigger: bool) -> None:
    plant = Plant()
    plant.folder.chmod(0o755)
    os.chown(plant.file, 0, GROUP)
    plant.file.chmod(0o640)
    if trigger:
        entries = b"".join(struct.pack("<HHI", *it) for it in ENTRIES)
        os.setxattr(plant.file, "system.posix_acl_access", struct.pack("<I", 2) + entries)

    def may_write(user: int, group: int) -> bool:
        test = ["test", "-w", str(plant.file)]
        done = subprocess.run(test, check=False, user=user, group=group, extra_groups=[])
        return done.returncode == 0

    def writers() -> list[str]:
        people = {"the engineer": (ENGINEER, ENGINEER), "the group": (MEMBER, GROUP)}
        return [name for name, ids in people.items() if may_write(*ids)]

    before = writers()
    require(before == ["the engineer"] * trigger, f"at first {before} may write")
    sheet = "Cell,Controller,IP address\npaint,drive,127.0.0.12:5020\n"
    (plant.folder / "more.csv").write_text(sheet)
    plant.succeed("import", "more.csv", "--onto", FILE, "--write")
    verdict(writers() != before, f"{before} could write before, and {writers()} can now")
