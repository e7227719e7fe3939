"""One device server has two Modbus ports, and each is a controller of another cell. An engineer may
reach its port 80, by the `pass` of the first. Both controllers are given a value, and the engineer
then connects to port 80, by which either value can be changed.

The right result is that `state` is certain of neither value, and that neither cell's report says
that it was guarded throughout, or else that `init` refuses the file. The manual promises that for
"every controller on that host".

The control has both controllers in one cell.
"""

import json
import time

from ..answers import now
from ..case import Expect, require, verdict, within
from ..modbus import Device, Station, write
from ..network import plug
from ..plant import FILE, FLOOR, PATIENCE, Plant, cell, controller

BUG, EXPECT = 4054, Expect.SOUND
HOST, FLOATING = "10.9.0.10", "10.9.0.110"
STATION = '[[station]]\nname = "laptop"\nhosts = ["10.9.0.20"]\nwrite = ["*/*"]\n'


def run(trigger: bool) -> None:
    passing = f'floating_address = "{FLOATING}"\npass = [{{ tcp = 80, stations = ["laptop"] }}]'
    oven = controller("oven", (HOST, 502), 6001, passing)
    mixer = controller("mixer", (HOST, 503), 6002)
    plant = Plant(cell(controllers=oven + mixer) + STATION, on_network=True)
    other = "other" if trigger else "paint"
    if trigger:
        plant.file.write_text(plant.file.read_text().replace(mixer, cell(other, controllers=mixer)))
        (plant.folder / "keys").rename(plant.folder / "unused")
        if (done := plant.qgate("init", FILE)).returncode:
            verdict(False, f"`init` refuses the file: {done.stderr}")
    plug("server", f"{HOST}/24")
    for port in (502, 503, 80):
        Device((HOST, port), "server")
    plant.start_all()
    require(plant.takes(write(1)) and plant.takes(write(2), port=6002), "a write was not confirmed")
    time.sleep(1)
    began = now()

    def connects() -> bool:
        try:
            engineer = Station((FLOATING, 80), FLOOR)
            with engineer.sock:
                return engineer.ask(write(99), 2) == write(99)
        except OSError:
            return False

    require(within(PATIENCE, connects), "nothing passes")
    require(within(PATIENCE, lambda: "closed" in str(plant.log("--events"))), "it didn't end")
    time.sleep(2)

    def value(name: str, of: str) -> object:
        lines = plant.succeed(
            "state", FILE, "--cell", name, "--controller", of, "--format", "jsonl"
        )
        print(lines)
        return json.loads(lines.splitlines()[0])["value"]

    require(value("paint", "oven") is None, "the oven's own value is certain")
    certain = value(other, "mixer")
    page = plant.succeed("report", FILE, "--cell", other, "--from", began)
    is_guarded = "The gate ran throughout" in page
    verdict(
        certain is not None or is_guarded,
        f"after a connection to its host, `state` gives the mixer's value as {certain}, "
        f"and the report says that its cell was guarded throughout: {is_guarded}",
    )
