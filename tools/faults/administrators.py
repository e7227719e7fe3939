"""An administrator who has a token and a computer of her own."""

import os
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from .case import folder, on, require
from .plant import FILE, PATIENCE, Plant


class Administrator:
    def __init__(self, plant: Plant, secret: str, laptop: Path) -> None:
        self.plant, self.secret, self.laptop = plant, secret, laptop

    def qgate(self, *arguments: str, under: Iterable[str] = ()) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [*on(self.plant.floor), *under, os.environ["QGATE"], *arguments],
            check=False,
            cwd=self.laptop,
            capture_output=True,
            text=True,
            timeout=PATIENCE,
            env={**os.environ, "QGATE_TOKEN": self.secret},
        )

    def is_admitted(self) -> bool:
        return self.qgate("revisions", FILE).returncode == 0

    def appoint(self, name: str, under: Iterable[str] = ()) -> "Administrator":
        """Another at the same computer, whose lasting token works after the next `apply`."""
        made = self.qgate("token", "new", FILE, name, "--role", "admin", under=under)
        return Administrator(self.plant, require(made.stdout.strip(), made.stderr), self.laptop)


def hire(plant: Plant, name: str, *options: str) -> Administrator:
    """Applies the plant's first revision with her token, and gives her its files."""
    secret = plant.succeed("token", "new", FILE, name, "--role", "admin", *options).strip()
    plant.succeed("apply", FILE, "--reason", f"{name} joins")
    laptop = folder() / "plant"
    plant.succeed("revisions", FILE, "1", "--to", str(laptop))
    # Her first `apply` would fetch these.
    shutil.copytree(plant.folder / "keys/revisions", laptop / "keys/revisions")
    return Administrator(plant, secret, laptop)


def revisions(plant: Plant) -> list[int | None]:
    """The number that each node runs."""
    return [node.get("revision") for node in plant.status()["nodes"]]
