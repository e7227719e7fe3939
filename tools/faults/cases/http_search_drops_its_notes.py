"""A controller is taken out of the plant file and later put back, so that for a while anyone could
write to it unlogged. After that all three nodes are off for a few seconds. A program then asks
`/api/log` for the writes of each of those times. In the control it adds `partial=true`.

The right result is that each answer is refused, is broken off or has a note, as that of `qgate log`
has.
"""

import http.client
import ssl
import time
from urllib.parse import urlencode

from ..answers import now
from ..case import Expect, require, verdict
from ..modbus import Device, write
from ..plant import DEVICE, FILE, PORT, Plant, cell, controller

BUG, EXPECT = 4055, Expect.SOUND
MIXER = ("127.0.0.11", 5020)


def run(trigger: bool) -> None:
    Device(DEVICE), Device(MIXER)
    mixer = controller("mixer", MIXER, PORT + 1)
    plant = Plant(cell(controllers=controller() + mixer)).start_all()

    def apply(old: str, new: str) -> None:
        require(plant.edit(old, new), "the plant file was refused")
        plant.succeed("apply", FILE, "--reason", "a change")

    def is_silent(start: str, end: str) -> bool:
        said = plant.qgate("log", "--plant", FILE, "--from", start, "--to", end).stderr
        require("note:" in said, "`qgate log` has no note on that time")
        fields = {"from": start, "to": end} | ({} if trigger else {"partial": "true"})
        token = (plant.folder / "keys/read.token").read_text().strip()
        context = ssl._create_unverified_context()
        web = http.client.HTTPSConnection(plant.address("a"), 7401, timeout=30, context=context)
        web.request(
            "GET", f"/api/log?{urlencode(fields)}", headers={"Authorization": f"Bearer {token}"}
        )
        answer = web.getresponse()
        try:
            body = answer.read()
        except http.client.IncompleteRead:
            return False
        has_warning = answer.getheader("qgate-warning") or b'"note"' in body
        return answer.status == 200 and not has_warning

    plant.succeed("apply", FILE, "--reason", "the first")
    require(plant.takes(write(1)), "a write was not confirmed")
    start = now()
    apply(mixer, "# away\n")
    require(plant.takes(write(2)), "a write was not confirmed")
    apply("# away\n", mixer)
    require(plant.takes(write(3)), "a write was not confirmed")
    middle = now()
    time.sleep(1)
    require(plant.takes(write(4)), "a write was not confirmed")
    plant.stop_all()
    time.sleep(2)
    plant.start_all()
    require(plant.takes(write(5)), "a write was not confirmed")
    time.sleep(2)

    silent = {"absence": is_silent(start, middle), "break": is_silent(middle, now())}
    verdict(any(silent.values()), f"status 200 and no note: {silent}")
